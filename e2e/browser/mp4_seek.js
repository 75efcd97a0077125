// Opens the MP4 file at the path of its first argument, below /v1/streams/, and plays it from the second before its end.
// The second argument is its duration in seconds.
import assert from "node:assert/strict";
import { runInBrowser, server, token } from "./browser.js";

await runInBrowser(async (page) => {
  await page.goto(`${server}/healthz`);
  await page.setContent("<video muted></video>");
  const video = await page.evaluateHandle(() => document.getElementsByTagName("video")[0]);
  await video.evaluate((video, url) => void (video.src = url), `${server}/v1/streams/${process.argv[2]}&token=${token}`);
  await page.waitForFunction((video) => video.readyState >= video.HAVE_CURRENT_DATA || video.error, video);
  const duration = await video.evaluate((video) => video.duration);
  assert.ok(Math.abs(duration - Number(process.argv[3])) < 0.25, `duration=${duration}`);
  await video.evaluate((video) => {
    video.currentTime = video.duration - 1;
    return video.play();
  });
  await page.waitForFunction((video) => video.ended || video.error, video);
  const { error, start, hasAudio } = await video.evaluate((video) => ({
    error: video.error?.message,
    start: video.played.start(0),
    hasAudio: Reflect.get(video, "webkitAudioDecodedByteCount") > 0,
  }));
  assert.deepEqual({ error, hasAudio }, { error: undefined, hasAudio: true });
  assert.ok(start > duration - 1.1, `the playback started at ${start} s`);
});
