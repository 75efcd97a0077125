import { RequestError, sendRequest, sleep } from "./api.js";
import { createElement, setChildren } from "./dom.js";

const retryMilliseconds = 2000;
const progressIntervalMilliseconds = 1000;
/** Chromium fails on a live playlist with fewer segments. */
const minLiveSegmentCount = 3;
const decoderCheckTimeoutMilliseconds = 10000;

/**
 * Plays a playlist with the browser's own HLS support, and retries after a failure, until signal
 * aborts. A video element reports a failed request like an unsupported codec, so each attempt first
 * requests the playlist and a segment to get the node's error.
 * @param {HTMLVideoElement} video
 * @param {string} url
 * @param {boolean} isReplay
 * @param {AbortSignal} signal
 */
export async function runPlayback(video, url, isReplay, signal) {
  /** @param {string} text */
  const showMessage = (text) => signal.aborted || setChildren("player-message", text);
  video.hidden = video.canPlayType("application/vnd.apple.mpegurl") === "";
  if (video.hidden) {
    showMessage("This browser does not play HLS. Open a playlist in a player such as VLC.");
    return;
  }
  let position = 0;
  let failureCount = 0;

  function checkSource() {
    const bufferedEnd = video.buffered.length > 0 ? video.buffered.end(video.buffered.length - 1) : 0;
    return checkPlaylist(url, isReplay ? Math.max(position, video.currentTime, bufferedEnd) : Infinity, signal);
  }

  video.addEventListener("waiting", () => showMessage("Waiting for video."), { signal });
  video.addEventListener("canplay", () => showMessage(""), { signal });
  signal.addEventListener("abort", () => {
    video.removeAttribute("src");
    video.load();
    setChildren("player-message");
  });
  showMessage("Waiting for video.");
  while (!signal.aborted) {
    try {
      const playlist = await checkSource();
      if (!playlist.includes("#EXT-X-ENDLIST") && parseSegments(playlist).length < minLiveSegmentCount) {
        showMessage(`Waiting for video. A live stream starts once it has ${minLiveSegmentCount} segments.`);
        await sleep(progressIntervalMilliseconds);
        continue;
      }
      // A single failure may be an outage that ended before the check.
      if (failureCount > 1 && !isReplay && !(await isDecodingImpossible(url, playlist, signal))) failureCount = 0;
      if (failureCount > 1) {
        await checkSource();
        showMessage(`The node serves the video, but this browser cannot play it (${video.error?.message || "no reason given"}). Open a playlist in a player such as VLC.`);
        await sleep(retryMilliseconds * failureCount);
      }
      if (signal.aborted) return;
      if (isReplay) position = video.currentTime || position;
      video.src = url;
      if (position > 0) video.currentTime = position;
      // Chromium fails on a live playlist whose segments it loads while paused, as it does for autoplay.
      video.play().catch(() => {}); // waitForFailure handles an error, and the controls a refusal to start.
      await waitForFailure(video, checkSource, signal);
      const hasPlayed = video.played.length > 0 && video.played.end(0) > video.played.start(0) + 1;
      failureCount = (hasPlayed ? 0 : failureCount) + (video.error || !isReplay ? 1 : 0); // A live stream in an unsupported format stalls without an error.
      if (failureCount < 2) showMessage("Waiting for video.");
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      failureCount = 0;
      showMessage(error.message);
      await sleep(retryMilliseconds);
    }
  }
}

/** @param {string} playlist */
function parseSegments(playlist) {
  return [...playlist.matchAll(/^#EXTINF:([\d.]+).*\n(?:#.*\n)*(.+)/gm)];
}

/**
 * Reports whether the last segments of a live playlist also fail as an ended one. A live stream also
 * stalls on a slow link, so only that shows an unsupported format.
 * @param {string} url
 * @param {string} playlist
 * @param {AbortSignal} signal
 */
async function isDecodingImpossible(url, playlist, signal) {
  const offsets = parseSegments(playlist).slice(-minLiveSegmentCount).flatMap(([, , path]) => path.split(".")[0].split("-"));
  const endedURL = new URL(url, location.href);
  endedURL.searchParams.set("start_offset", offsets[0]);
  endedURL.searchParams.set("end_offset", offsets[offsets.length - 1]);
  const video = createElement("video", { muted: true, preload: "auto", src: endedURL.href });
  const finished = new Promise((resolve) => {
    for (const type of ["loadeddata", "error"]) video.addEventListener(type, resolve, { signal });
  });
  await Promise.race([finished, sleep(decoderCheckTimeoutMilliseconds)]);
  const hasFailed = video.error !== null;
  video.removeAttribute("src");
  video.load();
  return hasFailed;
}

/**
 * Returns the playlist, or throws a RequestError if it or one of two segments from position fails.
 * @param {string} url
 * @param {number} position In seconds. Beyond the end, the last segments are checked.
 * @param {AbortSignal} signal
 */
async function checkPlaylist(url, position, signal) {
  const playlist = await sendRequest(url, { signal }, (response) => response.text());
  const segments = parseSegments(playlist);
  let endTime = 0;
  const index = segments.findIndex(([, duration]) => (endTime += Number(duration)) > position);
  for (const [, , path] of index < 0 ? segments.slice(-2) : segments.slice(index, index + 2)) {
    await sendRequest(new URL(path, new URL(url, location.href)), { signal }, async (response) => response.body?.cancel());
  }
  return playlist;
}

/**
 * Returns when the video element fails or signal aborts. After a failed playlist reload, Chromium
 * stalls permanently without an error, so a stall that outlasts two new segments is a failure too.
 * @param {HTMLVideoElement} video
 * @param {() => Promise<string>} checkSource Is called during a stall, and may throw its cause.
 * @param {AbortSignal} signal
 */
async function waitForFailure(video, checkSource, signal) {
  const playlistsDuringStall = new Set();
  while (!signal.aborted && !video.error && playlistsDuringStall.size < 3) {
    const previousTime = video.currentTime;
    await sleep(progressIntervalMilliseconds);
    const isStalled = video.currentTime === previousTime && !video.ended && video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
    if (isStalled && !document.hidden) playlistsDuringStall.add(await checkSource());
    else playlistsDuringStall.clear();
  }
}
