import { getElement, setChildren } from "./dom.js";

const retryMilliseconds = 3000;

/**
 * Plays a stream with the browser's own HLS support until signal aborts.
 * @param {string} playlistURL
 * @param {AbortSignal} signal
 */
export function startPlayer(playlistURL, signal) {
  const video = getElement("player", HTMLVideoElement);
  const isSupported = video.canPlayType("application/vnd.apple.mpegurl") !== "";
  let retryTimer = 0;

  function loadPlaylist() {
    clearTimeout(retryTimer);
    if (isSupported) video.src = playlistURL;
  }

  function scheduleRetry() {
    setChildren("player-message", "No playable video yet. The player needs MPEG-TS in a codec that this browser supports.");
    retryTimer = window.setTimeout(loadPlaylist, retryMilliseconds);
  }

  function stopPlayer() {
    clearTimeout(retryTimer);
    video.removeAttribute("src");
    video.load();
  }

  video.hidden = !isSupported;
  setChildren("player-message", isSupported ? "" : "This browser does not play HLS. Open a playlist in a player such as VLC.");
  video.addEventListener("error", scheduleRetry, { signal });
  video.addEventListener("playing", () => setChildren("player-message"), { signal });
  signal.addEventListener("abort", stopPlayer);
  loadPlaylist();
}
