// Plays the recording "news" to its end in hls.js, and fails unless it has a picture and sound.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { runInBrowser, server, token } from "./browser.js";

/**
 * Runs in the page. It plays url to its end in hls.js, and returns the peak of the sound.
 * @param {string} url
 */
async function playRecording(url) {
  /** @type {typeof import("hls.js").default} */
  const Hls = Reflect.get(window, "Hls");
  const video = document.body.appendChild(Object.assign(document.createElement("video"), { defaultPlaybackRate: 4 }));
  const context = new AudioContext();
  const analyser = new AnalyserNode(context, { fftSize: 32768 });
  context.createMediaElementSource(video).connect(analyser).connect(context.destination);
  const player = new Hls();
  let failure = "";
  player.on(Hls.Events.ERROR, (_, error) => (failure ||= error.fatal ? error.details : ""));
  player.loadSource(url);
  player.attachMedia(video);
  await video.play();
  const samples = new Float32Array(analyser.fftSize);
  let peak = 0;
  for (const deadline = performance.now() + 75000; !video.ended && !video.error && !failure; ) {
    if (performance.now() > deadline) failure = `timeout at ${video.currentTime} s of ${video.duration} s`;
    await new Promise((resolve) => setTimeout(resolve, 100));
    analyser.getFloatTimeDomainData(samples);
    peak = Math.max(peak, ...samples);
  }
  return { peak, failure: failure || video.error?.message, width: video.videoWidth };
}

await runInBrowser(
  async (page) => {
    await page.goto(`${server}/healthz`);
    await page.setContent("<body></body>");
    await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js") });
    const { peak, failure, width } = await page.evaluate(playRecording, `${server}/v1/streams/news/hls/replay.m3u8?token=${token}`);
    assert.equal(failure, undefined);
    assert(width > 0, "the recording has no picture");
    assert(peak > 0.02, `the recording is silent: peak=${peak}`);
  },
  { args: ["--autoplay-policy=no-user-gesture-required"] },
);
