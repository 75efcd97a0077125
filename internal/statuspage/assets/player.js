import { getElement, setChildren } from "./dom.js";

const retryMilliseconds = 3000;

/**
 * Plays a stream with the browser's own HLS support until signal aborts.
 * @param {string} streamPath
 * @param {string} token
 * @param {AbortSignal} signal
 */
export function startPlayer(streamPath, token, signal) {
  const video = getElement("player", HTMLVideoElement);
  const replay = getElement("replay", HTMLInputElement);
  const isSupported = video.canPlayType("application/vnd.apple.mpegurl") !== "";
  let retryTimer = 0;

  function loadPlaylist() {
    clearTimeout(retryTimer);
    const url = `${streamPath}/hls/${replay.checked ? "replay" : "index"}.m3u8?${new URLSearchParams({ token })}`;
    getElement("playlist-link", HTMLAnchorElement).href = url;
    if (isSupported) video.src = url;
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
  setChildren("player-message", isSupported ? "" : "This browser does not play HLS. Open the playlist URL in a player such as VLC.");
  video.addEventListener("error", scheduleRetry, { signal });
  video.addEventListener("playing", () => setChildren("player-message"), { signal });
  replay.addEventListener("change", loadPlaylist, { signal });
  signal.addEventListener("abort", stopPlayer);
  loadPlaylist();
}
