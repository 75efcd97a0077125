// Plays live.m3u8 of the stream "news" in hls.js with its default settings. It prints "playing" once the
// player uses parts, and then follows the broadcast to its end, across exactly one discontinuity.
// It prints "stalled" once it has played the listed parts of the second encoder, whose width is 256.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { runInBrowser, server, token, waitForPlayback } from "./browser.js";

/**
 * Runs in the page, and returns the record that it keeps of the playback.
 * @param {string} url
 */
function startPlayer(url) {
  /** @type {typeof import("hls.js").default} */
  const Hls = Reflect.get(window, "Hls");
  const record = { failures: /** @type {string[]} */ ([]), partCount: 0, lastTimeline: 0, targetLatency: 0, isEnded: false };
  const video = document.getElementsByTagName("video")[0];
  const player = new Hls();
  player.on(Hls.Events.ERROR, (_, error) => {
    // The player stalls while the encoder is away, and may cancel its own requests.
    const isExpected = [Hls.ErrorDetails.BUFFER_STALLED_ERROR, Hls.ErrorDetails.BUFFER_SEEK_OVER_HOLE, Hls.ErrorDetails.BUFFER_NUDGE_ON_STALL, Hls.ErrorDetails.INTERNAL_ABORTED];
    if (error.fatal || !isExpected.includes(error.details)) record.failures.push(`${error.details}: ${error.error.message}`);
  });
  player.on(Hls.Events.FRAG_LOADED, (_, { frag, part }) => {
    record.partCount += part ? 1 : 0;
    record.lastTimeline = frag.cc;
    record.targetLatency ||= player.targetLatency ?? 0;
  });
  player.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => (record.isEnded = !details.live));
  player.loadSource(url);
  player.attachMedia(video);
  return record;
}

await runInBrowser(async (page) => {
  await page.goto(`${server.replace("127.0.0.1", "localhost")}/healthz`);
  await page.setContent("<video muted autoplay></video>");
  await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js") });
  const record = await page.evaluateHandle(startPlayer, `${server}/v1/streams/news/hls/live.m3u8?token=${token}`);
  await waitForPlayback(page, 1);
  await page.waitForFunction((record) => record.partCount > 0, record);
  console.log("playing");
  const video = await page.evaluateHandle(() => document.getElementsByTagName("video")[0]);
  await page.waitForFunction(({ video, record }) => (video.videoWidth === 256 && video.readyState < video.HAVE_FUTURE_DATA && video.duration - video.currentTime < 1) || video.error || record.failures.length > 0, { video, record });
  console.log("stalled");
  // hls.js fires no "ended" event if the discontinuity has left a hole below 0.1 s in its buffer, so this waits for the last part.
  await page.waitForFunction(({ video, record }) => (record.isEnded && video.duration - video.currentTime < 0.2) || video.error || record.failures.length > 0, { video, record }).catch(async () => {
    const listRanges = (/** @type {HTMLVideoElement} */ { buffered, currentTime, duration }) => ({
      currentTime,
      duration,
      buffered: Array.from({ length: buffered.length }, (_, index) => [buffered.start(index), buffered.end(index)]),
    });
    assert.fail(`the video did not end: ${JSON.stringify([await video.evaluate(listRanges), await record.jsonValue()])}`);
  });
  const { failures, lastTimeline, targetLatency } = await record.jsonValue();
  assert.deepEqual({ failures, lastTimeline, error: await video.evaluate((video) => video.error?.message) }, { failures: [], lastTimeline: 1, error: undefined });
  assert.ok(targetLatency > 0 && targetLatency < 0.7, `targetLatency=${targetLatency}`);
  assert.ok(await video.evaluate((video) => Reflect.get(video, "webkitAudioDecodedByteCount") > 0), "no audio was decoded");
});
