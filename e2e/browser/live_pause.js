// Plays live.m3u8 of the stream "news" in hls.js with its default settings. One track of the stream pauses
// repeatedly, and the player must play 8 s in a row, without a seek or a hole in its buffer.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { runInBrowser, server, token } from "./browser.js";

await runInBrowser(async (page) => {
  await page.goto(`${server.replace("127.0.0.1", "localhost")}/healthz`);
  await page.setContent("<video muted autoplay></video>");
  await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js") });
  const video = await page.evaluateHandle((url) => {
    /** @type {typeof import("hls.js").default} */
    const Hls = Reflect.get(window, "Hls");
    const video = document.getElementsByTagName("video")[0];
    const player = new Hls();
    player.loadSource(url);
    player.attachMedia(video);
    return video;
  }, `${server}/v1/streams/news/hls/live.m3u8?token=${token}`);
  await page.waitForFunction(({ played, error }) => error || (played.length > 0 && played.end(played.length - 1) - played.start(played.length - 1) > 8), video);
  assert.equal(await video.evaluate((video) => video.error?.message), undefined);
  assert.ok(await video.evaluate((video) => Reflect.get(video, "webkitAudioDecodedByteCount") > 0), "no audio was decoded");
});
