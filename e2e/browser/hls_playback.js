// Plays each playlist of its argument, a JSON list of Playback, in its own hls.js player, and fails
// if any has a fatal error or does not play far enough. A second argument "native" selects the browser's own player,
// and a third argument "play" calls play() besides setting autoplay.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { runInBrowser, server, token } from "./browser.js";

/**
 * @typedef {object} Playback
 * @property {string} path is the playlist's path below /v1/streams/.
 * @property {number} delay is the time before the player starts, in milliseconds.
 * @property {number} rate is the playback rate.
 * @property {number} seconds is the media time that must be played.
 * @property {number} position is the start position in seconds, or -1 for the player's choice.
 */

/**
 * Runs in the page, and returns the reason of a failure, or "".
 * @param {Playback & { url: string, isNative: boolean, callsPlay: boolean }} playback
 */
async function playStream({ url, isNative, callsPlay, path, delay, rate, seconds, position }) {
  const timeoutMilliseconds = 45000;
  /** @param {number} milliseconds */
  const waitFor = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
  await waitFor(delay);
  /** @type {typeof import("hls.js").default} */
  const Hls = Reflect.get(window, "Hls");
  const video = document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, autoplay: true, width: 32, height: 18, defaultPlaybackRate: rate }));
  const player = new Hls({ startPosition: position, enableWorker: false });
  let failure = "";
  player.on(Hls.Events.ERROR, (_, error) => (failure ||= error.fatal ? `${error.details}: ${error.error.message}` : ""));
  if (isNative) {
    video.src = url;
  } else {
    player.loadSource(url);
    player.attachMedia(video);
  }
  if (callsPlay) video.play().catch(() => {}); // The loop below reports a failure.
  const getPlayedSeconds = () =>
    Array.from({ length: video.played.length }, (_, index) => video.played.end(index) - video.played.start(index)).reduce((sum, length) => sum + length, 0);
  for (const deadline = performance.now() + timeoutMilliseconds; !failure && getPlayedSeconds() < seconds; await waitFor(50)) {
    failure = video.error?.message ?? (video.ended ? "ended" : performance.now() > deadline ? "timeout" : "");
  }
  failure &&= `${path} from position=${position}: ${failure} at ${video.currentTime} s, after ${getPlayedSeconds()} s of ${seconds} s`;
  player.destroy();
  video.remove();
  return failure;
}

await runInBrowser(async (page) => {
  /** @type {Playback[]} */
  const playbacks = JSON.parse(process.argv[2]);
  const isNative = process.argv[3] === "native";
  const callsPlay = process.argv[4] === "play";
  await page.goto(`${server}/healthz`);
  await page.setContent("<body></body>");
  await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js") });
  const failures = await Promise.all(
    playbacks.map((playback) => page.evaluate(playStream, { ...playback, isNative, callsPlay, url: `${server}/v1/streams/${playback.path}?token=${token}` })),
  );
  assert.deepEqual(failures.filter(Boolean), []);
});
