// Chromium shows the first frame of a new source before it seeks to the start position.

/**
 * Shows the current picture in place of the video's until its next seek has finished, or releasePicture is called.
 * @param {HTMLVideoElement} video
 */
export function holdPicture(video) {
  if (video.readyState < HTMLMediaElement.HAVE_CURRENT_DATA || video.videoWidth === 0 || video.currentTime === 0) return;
  const canvas = Object.assign(document.createElement("canvas"), { width: video.videoWidth, height: video.videoHeight });
  canvas.getContext("2d")?.drawImage(video, 0, 0);
  video.style.backgroundImage = `url(${canvas.toDataURL("image/jpeg")})`;
  video.classList.add("held");
  video.onseeked = () => releasePicture(video);
}

/** @param {HTMLVideoElement} video */
export function releasePicture(video) {
  video.classList.remove("held");
  video.style.backgroundImage = "";
}
