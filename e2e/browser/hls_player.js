// Plays the live stream "news" in hls.js, from another origin, and fails on any error or stall.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { runInBrowser, server, token, waitForPlayback } from "./browser.js";

/**
 * Runs in the page, and returns the list to which it appends each problem.
 * @param {string} url
 */
function startPlayer(url) {
  /** @type {typeof import("hls.js").default} */
  const Hls = Reflect.get(window, "Hls");
  /** @type {string[]} */
  const problems = [];
  const video = document.getElementsByTagName("video")[0];
  const player = new Hls();
  player.on(Hls.Events.ERROR, (_, error) => {
    // The player's seek to its start position can cancel its own request for the next segment.
    const isInitialSeek = error.details === Hls.ErrorDetails.INTERNAL_ABORTED && !error.fatal && !video.onwaiting;
    if (!isInitialSeek) problems.push(`${error.details}: ${error.error.message}`);
  });
  player.on(Hls.Events.FRAG_LOADED, (_, { frag }) => frag.cc > 0 && problems.push(`discontinuity before segment ${frag.sn}`));
  video.onplaying = () => (video.onwaiting = () => problems.push(`stall at ${video.currentTime} s`));
  player.loadSource(url);
  player.attachMedia(video);
  return problems;
}

await runInBrowser(async (page) => {
  await page.goto(`${server.replace("127.0.0.1", "localhost")}/healthz`);
  await page.setContent("<video muted autoplay></video>");
  await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js") });
  const problems = await page.evaluateHandle(startPlayer, `${server}/v1/streams/news/hls/index.m3u8?token=${token}`);
  await waitForPlayback(page, 1);
  console.log("playing");
  // The player is at most 10 s behind the encoder, so this covers the handoff that now begins.
  await waitForPlayback(page, 18);
  assert.deepEqual(await problems.jsonValue(), []);
});
