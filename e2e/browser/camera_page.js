// Publishes Chromium's fake camera and microphone as "news" with typescript/page. The arguments are a
// scenario's name and the servers. It reports the numbers of video and audio frames on standard error.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { runInBrowser, token } from "./browser.js";
import { requestAction, saveScreenshot, waitForText } from "./status_helpers.js";
import { startUplink } from "./uplink.js";

/** @import { Page } from "playwright-core" */

const [scenarioName, servers] = process.argv.slice(2);
const pageURL = "http://localhost/";
const uplink = await startUplink();

/** Runs in the page, and counts the output of WebCodecs without the package's help. */
function countEncodedFrames() {
  if (!isSecureContext) return;
  Reflect.set(window, "encodedFrameCount", 0);
  window.VideoEncoder = class extends VideoEncoder {
    /** @param {VideoEncoderInit} init */
    constructor(init) {
      super({
        ...init,
        output(chunk, metadata) {
          Reflect.set(window, "encodedFrameCount", Reflect.get(window, "encodedFrameCount") + 1);
          init.output(chunk, metadata);
        },
      });
    }
  };
}

/**
 * @param {Page} page
 * @param {Record<string, string>} fields
 */
async function goLive(page, fields = {}) {
  await page.goto("about:blank");
  await page.goto(`${pageURL}index.html#${new URLSearchParams({ servers, stream: "news", token, ...fields })}`);
  await page.getByRole("button", { name: "Go live" }).click();
}

/**
 * Waits until the stream has frameCount more video frames, and little backlog.
 * @param {Page} page
 * @param {number} frameCount
 */
async function waitUntilLive(page, frameCount) {
  const target = (await page.evaluate(() => Reflect.get(window, "encodedFrameCount"))) + frameCount;
  await page.waitForFunction((target) => Reflect.get(window, "encodedFrameCount") >= target, target);
  await waitForText(page, "#status", /^Live on .* [01]\.\d s behind/);
}

/** @param {Page} page */
async function endBroadcast(page) {
  await page.getByRole("button", { name: "End" }).click();
  await waitForText(page, "#status", "Ended");
  const [videoFrameCount, audioFrameCount] = (await page.locator("#status").innerText()).match(/\d+/g) ?? [];
  assert.equal(Number(videoFrameCount), await page.evaluate(() => Reflect.get(window, "encodedFrameCount")));
  console.error(`frame counts: ${videoFrameCount} ${audioFrameCount}`);
}

/** @type {Record<string, (page: Page) => Promise<void>>} */
const scenarios = {
  async surviveFaults(page) {
    await goLive(page);
    await waitUntilLive(page, 60);
    await saveScreenshot(page, "camera-page");
    const owner = await requestAction("kill the owner");
    await waitForText(page, "#status", new RegExp(`^Live on (?!${owner})`));
    await waitUntilLive(page, 40);
    const getBitrate = async () => parseFloat((await page.locator("#status").innerText()).split("·")[1]);

    await requestAction("wait for steady commits");
    uplink.disconnect();
    await waitForText(page, "#status", /3\d\.\d s behind/);
    assert((await getBitrate()) < 1.5, "the encoder does not follow the recommended bitrate");
    await requestAction("check that no node is connected");
    uplink.reconnect();
    await waitUntilLive(page, 40);
    await endBroadcast(page);
    assert.doesNotMatch(await page.locator("#problem").innerText(), /not recorded/);
  },

  async fillBuffer(page) {
    await goLive(page, { buffer: "1" });
    await waitUntilLive(page, 40);
    uplink.disconnect();
    await waitForText(page, "#problem", /the camera is paused\. [3-9] s were not recorded/);
    uplink.reconnect();
    await waitUntilLive(page, 60);
    await endBroadcast(page);
    assert.match(await page.locator("#problem").innerText(), /^\d+ s were not recorded/);
  },

  async fail(page) {
    await goLive(page, { token: "invalid" });
    await waitForText(page, "#problem", "invalid_token");
    await goLive(page);
    await waitUntilLive(page, 20);
    uplink.disconnect();
    await waitForText(page, "#status", /[3-9]\.\d s behind/);
    await requestAction("end");
    uplink.reconnect();
    await waitForText(page, "#problem", "stream_ended");
    const download = page.waitForEvent("download");
    await page.getByRole("link", { name: "Save the video" }).click();
    const saved = readFileSync(await (await download).path());
    assert(saved.length > 0 && saved.length % 188 === 0 && saved[0] === 0x47, "the saved file is not MPEG-TS");
  },
};

await runInBrowser(
  async (page) => {
    /** @type {string[]} */
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    await page.setViewportSize({ width: 390, height: 844 });
    await page.addInitScript(countEncodedFrames);
    await page.route(`${pageURL}*`, (route) => route.fulfill({ path: `../typescript/dist/page/${route.request().url().slice(pageURL.length)}` }));
    try {
      await scenarios[scenarioName](page);
    } catch (error) {
      console.error(problems, await page.locator("body").innerText());
      throw error;
    }
    assert.deepEqual(problems, []);
  },
  { proxy: { server: uplink.url }, args: ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"] },
);

process.exit(); // The uplink has open sockets.
