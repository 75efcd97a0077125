import { RequestError, sendRequest, sleep } from "./api.js";
import { setChildren } from "./dom.js";

const retryMilliseconds = 2000;
const progressIntervalMilliseconds = 1000;
// Chromium fails on a playlist that has fewer segments and no EXT-X-ENDLIST.
const minLiveSegmentCount = 3;

/**
 * Plays a playlist with the browser's own HLS support, and retries after a failure, until signal
 * aborts. A video element reports a failed request like an unsupported codec, so each attempt first
 * requests the playlist and a segment to get the node's error.
 * @param {HTMLVideoElement} video
 * @param {string} url
 * @param {{ position: number, isPaused: boolean } | undefined} replay Says how a replay starts. The position is in seconds.
 * @param {AbortSignal} signal
 */
export async function runPlayback(video, url, replay, signal) {
  const isReplay = replay !== undefined;
  /** @param {string} text */
  const showMessage = (text) => signal.aborted || setChildren("player-message", text);
  video.hidden = video.canPlayType("application/vnd.apple.mpegurl") === "";
  if (video.hidden) {
    showMessage("This browser does not play HLS. Open a playlist in a player such as VLC.");
    return;
  }
  let position = replay?.position ?? 0;
  let failureCount = 0;
  let formatErrorCount = 0;

  function checkSource() {
    const bufferedEnd = video.buffered.length > 0 ? video.buffered.end(video.buffered.length - 1) : 0;
    return checkPlaylist(url, isReplay ? Math.max(position, video.currentTime, bufferedEnd) : Infinity, signal);
  }

  // The event that play() causes before any data must not replace the message of an earlier failure.
  video.addEventListener("waiting", () => video.readyState > HTMLMediaElement.HAVE_NOTHING && showMessage("Waiting for video."), { signal });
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
      const startOffset = !isReplay && findStartAfterLongSegment(playlist);
      if (startOffset) {
        const target = new URL(url, location.href);
        target.searchParams.set("start_offset", startOffset);
        url = target.href;
      }
      // A single failure may be an outage that ended before the check.
      if (formatErrorCount > 1) {
        showMessage(`The node serves the video, but this browser cannot play it (${video.error?.message || "no reason given"}). Open a playlist in a player such as VLC.`);
      } else if (!hasEnoughSegments(playlist)) {
        showMessage("Waiting for video.");
      }
      if (failureCount > 1) await sleep(retryMilliseconds * failureCount);
      if (signal.aborted) return;
      if (isReplay) position = video.currentTime || position;
      video.src = url;
      if (position > 0) video.currentTime = position;
      // With only autoplay, Chromium fails if it loads the last live segment before playback starts.
      // After a rejection, video.error has the cause, or the user can start playback with the controls.
      if (replay?.isPaused) video.pause();
      else video.play().catch(() => {});
      await waitForFailure(video, checkSource, signal);
      if (!hasEnoughSegments(playlist)) continue;
      const hasPlayed = video.played.length > 0 && video.played.end(0) > video.played.start(0) + 1;
      failureCount = (hasPlayed ? 0 : failureCount) + (video.error ? 1 : 0);
      formatErrorCount = (hasPlayed ? 0 : formatErrorCount) + (hasFormatError(video) ? 1 : 0);
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      failureCount = formatErrorCount = 0;
      showMessage(error.message);
      await sleep(retryMilliseconds);
    }
  }
}

/**
 * Excludes a demuxer error after the first frame, which Chromium can have on a valid live playlist.
 * @param {HTMLVideoElement} video
 */
function hasFormatError({ error, readyState }) {
  return error !== null && (error.code === MediaError.MEDIA_ERR_DECODE || readyState < HTMLMediaElement.HAVE_CURRENT_DATA);
}

/**
 * Chromium reloads a live playlist once per target duration, and then keeps only three segments. One long segment raises
 * that target for minutes. If three no longer span it, this returns an offset from which a playlist has a lower one.
 * @param {string} playlist
 */
function findStartAfterLongSegment(playlist) {
  const targetSeconds = Number(playlist.match(/^#EXT-X-TARGETDURATION:(\d+)/m)?.[1]);
  const latest = listSegments(playlist).slice(-minLiveSegmentCount);
  const isStarved = latest.length === minLiveSegmentCount && latest.reduce((sum, { seconds }) => sum + seconds, 0) < targetSeconds;
  return isStarved && targetSeconds > 1 && !playlist.includes("#EXT-X-ENDLIST") ? latest[0].path.match(/(\d+)-\d+\.ts/)?.[1] : undefined;
}

/** @param {string} playlist */
function listSegments(playlist) {
  return [...playlist.matchAll(/^#EXTINF:([\d.]+).*\n(?:#.*\n)*(.+)/gm)].map(([, seconds, path]) => ({ seconds: Number(seconds), path }));
}

/** @param {string} playlist */
function hasEnoughSegments(playlist) {
  return playlist.includes("#EXT-X-ENDLIST") || listSegments(playlist).length >= minLiveSegmentCount;
}

/**
 * Returns the playlist, or throws a RequestError if it or one of two segments from position fails.
 * @param {string} url
 * @param {number} position In seconds. Beyond the end, the last segments are checked.
 * @param {AbortSignal} signal
 */
async function checkPlaylist(url, position, signal) {
  const playlist = await sendRequest(url, { signal }, (response) => response.text());
  const segments = listSegments(playlist);
  let endTime = 0;
  const index = segments.findIndex(({ seconds }) => (endTime += seconds) > position);
  for (const { path } of index < 0 ? segments.slice(-2) : segments.slice(index, index + 2)) {
    await sendRequest(new URL(path, new URL(url, location.href)), { signal }, async (response) => response.body?.cancel());
  }
  return playlist;
}

/**
 * Returns when the video element fails or signal aborts. After a failed playlist reload, Chromium
 * stalls permanently without an error, so a stall that outlasts two new segments is a failure too.
 * So is one that findStartAfterLongSegment can prevent.
 * @param {HTMLVideoElement} video
 * @param {() => Promise<string>} checkSource Is called during a stall, and may throw its cause.
 * @param {AbortSignal} signal
 */
async function waitForFailure(video, checkSource, signal) {
  const playlistsDuringStall = new Set();
  while (!signal.aborted && !video.error && playlistsDuringStall.size < 3) {
    const previousTime = video.currentTime;
    await sleep(progressIntervalMilliseconds);
    const isWaiting = video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && !video.ended && !document.hidden;
    const playlist = isWaiting ? await checkSource() : "";
    if (findStartAfterLongSegment(playlist)) return;
    if (isWaiting && video.currentTime === previousTime) playlistsDuringStall.add(playlist);
    else playlistsDuringStall.clear();
  }
}
