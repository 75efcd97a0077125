// Publishes Chromium's fake camera and microphone as "news" with typescript/page. The arguments are a
// scenario's name and the servers. It reports the numbers of video and audio frames on standard error.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { runInBrowser, server, token } from "./browser.js";
import { requestAction, saveScreenshot, waitForText } from "./status_helpers.js";
import { startUplink } from "./uplink.js";

/** @import { Page } from "playwright-core" */

const [scenarioName, servers] = process.argv.slice(2);
const pageURL = "http://localhost/";
const [videoPid, audioPid] = [0x100, 0x101];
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
      Reflect.set(window, "videoEncoder", this);
    }
  };
}

/** Runs in the page, and replaces its devices by a canvas and a tone, which window.devices controls. */
function generateTracks() {
  if (!isSecureContext) return;
  navigator.mediaDevices.getUserMedia = async () => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 1366, height: 664 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const audioTrack = new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "audio" });
    const writer = audioTrack.writable.getWriter();
    const devices = { hasVideo: false, sampleRate: 48000, timestamp: 0, audioTrack };
    Reflect.set(window, "devices", devices);
    // A slow page produces less audio, so that it never overloads the encoder.
    setInterval(() => {
      if (devices.hasVideo) context.fillRect(Math.random() * 1000, Math.random() * 600, 50, 50);
      const { sampleRate, timestamp } = devices;
      const data = new Float32Array(sampleRate / 20).map((_, index) => Math.sin(index / 8) / 2);
      writer.write(new AudioData({ format: "f32", sampleRate, numberOfFrames: data.length, numberOfChannels: 1, timestamp, data })).catch(() => {});
      devices.timestamp += 50_000;
    }, 50);
    return new MediaStream([audioTrack, ...canvas.captureStream(5).getTracks()]);
  };
}

/**
 * Returns the presentation times of one PID in MPEG-TS, in seconds.
 * @param {Buffer} data
 * @param {number} pid
 */
function listFrameTimes(data, pid) {
  assert.equal(data.length % 188, 0);
  const times = [];
  for (let start = 0; start < data.length; start += 188) {
    if (data.readUInt16BE(start + 1) !== (0x4000 | pid)) continue;
    const field = start + (data[start + 3] & 0x20 ? 5 + data[start + 4] : 4) + 9;
    times.push(((data.readUInt16BE(field + 1) >> 1) * 0x8000 + (data.readUInt16BE(field + 3) >> 1)) / 90000);
  }
  return times;
}

/** @param {string} stream */
async function readStream(stream) {
  const response = await fetch(`${server}/v1/streams/${stream}/data?token=${token}`);
  return response.ok ? Buffer.from(await response.arrayBuffer()) : Buffer.of();
}

/**
 * Saves each file that the page offers, newest first.
 * @param {Page} page
 */
async function saveOffers(page) {
  const files = [];
  for (const link of await page.getByRole("link", { name: "Save the video" }).all()) {
    const download = page.waitForEvent("download");
    await link.click();
    files.push(readFileSync(await (await download).path()));
  }
  return files;
}

/** @param {Page} page */
function getEncodedFrameCount(page) {
  return page.evaluate(() => /** @type {number} */ (Reflect.get(window, "encodedFrameCount")));
}

/**
 * Checks that the stream and the offered file together have every picture that was encoded.
 * @param {Page} page
 * @param {string} stream
 */
async function requireEveryFrame(page, stream) {
  await page.locator("#start:enabled").waitFor();
  const [offered = Buffer.of()] = await saveOffers(page);
  assert.equal(new Set(listFrameTimes(Buffer.concat([await readStream(stream), offered]), videoPid)).size, await getEncodedFrameCount(page));
  return offered;
}

/**
 * Waits until the publishers that have stopped have released their saved backlogs.
 * @param {Page} page
 */
async function waitUntilSaved(page) {
  await page.evaluate(async () => Promise.all(((await navigator.locks.query()).held ?? []).map(({ name = "" }) => navigator.locks.request(name, () => {}))));
}

/** @param {Page} page */
function countSavedChunks(page) {
  return page.evaluate(async () => {
    /** @type {(request: IDBRequest) => Promise<any>} */
    const waitForResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    return waitForResult((await waitForResult(indexedDB.open("baton-backlogs"))).transaction("chunks").objectStore("chunks").count());
  });
}

/** @param {Page} page */
function asksBeforeClosing(page) {
  return page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
}

/**
 * @param {Page} page
 * @param {Record<string, string>} fields
 */
async function loadPage(page, fields = {}) {
  await page.unrouteAll();
  await page.goto("about:blank");
  await page.goto(`${pageURL}index.html#${new URLSearchParams({ servers, stream: "news", token, ...fields })}`);
}

/**
 * @param {Page} page
 * @param {Record<string, string>} fields
 */
async function goLive(page, fields = {}) {
  await loadPage(page, fields);
  await page.route(`${pageURL}*`, (route) => route.abort()); // A start must need no download.
  await page.getByRole("button", { name: "Go live" }).click();
}

/**
 * Waits until the stream has frameCount more video frames, and little backlog.
 * @param {Page} page
 * @param {number} frameCount
 */
async function waitUntilLive(page, frameCount) {
  const target = (await getEncodedFrameCount(page)) + frameCount;
  await page.waitForFunction((target) => Reflect.get(window, "encodedFrameCount") >= target, target);
  await waitForText(page, "#status", /^Live on .* [01]\.\d s behind/);
}

/** @param {Page} page */
async function endBroadcast(page) {
  await page.getByRole("button", { name: "End" }).click();
  await waitForText(page, "#status", "Ended");
  const [videoFrameCount, audioFrameCount] = (await page.locator("#status").innerText()).match(/\d+/g) ?? [];
  assert.equal(Number(videoFrameCount), await getEncodedFrameCount(page));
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
    // A browser delays each WebSocket after a failed one, so a repeated dial waits for a probe.
    await page.waitForRequest(/healthz$/);
    uplink.reconnect();
    await waitUntilLive(page, 60);
    await endBroadcast(page);
    assert.match(await page.locator("#problem").innerText(), /^\d+ s were not recorded/);
  },

  async fail(page) {
    await goLive(page, { token: "invalid" });
    await waitForText(page, "#problem", "invalid_token");
    await requireEveryFrame(page, "news");
    await goLive(page);
    await waitUntilLive(page, 20);
    uplink.disconnect();
    await waitForText(page, "#status", /[3-9]\.\d s behind/);
    await requestAction("end");
    uplink.reconnect();
    await waitForText(page, "#problem", "stream_ended");
    assert(await asksBeforeClosing(page));
    const offered = await requireEveryFrame(page, "news");
    assert(offered.length > 0 && offered[0] === 0x47, "the saved file is not MPEG-TS");

    // A second failure adds a file, and both outlive the page until they are discarded.
    await page.getByLabel("Token").fill("invalid");
    uplink.disconnect();
    await page.getByRole("button", { name: "Go live" }).click();
    await waitForText(page, "#status", /^Connecting.* [1-9]\d*\.\d s behind/);
    uplink.reconnect();
    await waitForText(page, "#problem", "invalid_token");
    assert((await saveOffers(page)).some((file) => file.equals(offered)));
    assert(!(await asksBeforeClosing(page)));
    await waitUntilSaved(page);
    await loadPage(page);
    await page.getByRole("link", { name: "Save the video" }).first().waitFor();
    assert((await saveOffers(page)).some((file) => file.equals(offered)));
    for (let count = await page.getByRole("link").count(); count > 0; count--) {
      await page.getByRole("button", { name: "Discard" }).first().click();
      await page.getByRole("link").nth(count - 1).waitFor({ state: "hidden" });
    }
    assert.equal(await countSavedChunks(page), 0);
  },

  async closePage(page) {
    await goLive(page);
    await waitUntilLive(page, 20);
    uplink.disconnect();
    await waitForText(page, "#status", /[3-9]\.\d s behind/);
    const frameCount = await getEncodedFrameCount(page);
    // Another tab does not offer the backlog of a running publisher.
    const otherPage = await page.context().newPage();
    await loadPage(otherPage);
    await waitForText(page, "#status", /(1\d|[2-9]\d)\.\d s behind/);
    assert.equal(await otherPage.getByRole("link").count(), 0);
    await page.close(); // No handler of the page runs, as in a crash.
    await waitUntilSaved(otherPage);
    await loadPage(otherPage);
    await otherPage.getByRole("link").waitFor();
    const data = Buffer.concat([await readStream("news"), ...(await saveOffers(otherPage))]);
    assert(new Set(listFrameTimes(data, videoPid)).size >= frameCount);
    const audioTimes = [...new Set(listFrameTimes(data, audioPid))];
    assert(audioTimes.length > 3 * 46);
  },

  // The page's thread is blocked for 3 s. The audio would have a gap there, since none above 1 s is filled.
  async blockThread(page) {
    await goLive(page);
    await waitUntilLive(page, 40);
    await page.evaluate(() => {
      for (const end = performance.now() + 3000; performance.now() < end; );
    });
    await waitUntilLive(page, 40);
    await endBroadcast(page);
    const times = listFrameTimes(await readStream("news"), audioPid);
    assert.deepEqual(times.filter((time, index) => time - times[index - 1] > 2), []);
    assert(times[times.length - 1] - times[0] > 4);
  },

  // Each animation frame takes 50 ms. It reports the seconds of audio that the stream gains in 15 s.
  async drawSlowly(page) {
    await goLive(page);
    await waitUntilLive(page, 40);
    const countAudioSeconds = async () => (listFrameTimes(await readStream("news"), audioPid).length * 1024) / 48000;
    const initialSeconds = await countAudioSeconds();
    await page.evaluate(async () => {
      for (let count = 0; count < 300; count++) {
        await new Promise(requestAnimationFrame);
        for (const end = performance.now() + 50; performance.now() < end; );
      }
    });
    console.error(`audio seconds: ${Math.round((await countAudioSeconds()) - initialSeconds)}`);
  },

  async changeTracks(page) {
    await page.addInitScript(generateTracks);
    await page.addInitScript(() => (IDBObjectStore.prototype.put = () => { throw new DOMException("full", "QuotaExceededError"); }));
    /** @param {object} changes */
    const changeDevices = (changes) => page.evaluate((changes) => void Object.assign(Reflect.get(window, "devices"), changes), changes);
    /** @param {number} secondCount */
    const waitForAudio = async (secondCount) => {
      const countFrames = async () => listFrameTimes(await readStream("news"), audioPid).length;
      for (const target = (await countFrames()) + 47 * secondCount; (await countFrames()) < target; await page.waitForTimeout(100)) {
        assert(await page.locator("#start").isDisabled(), "the broadcast has ended");
      }
    };
    await goLive(page);
    await waitForAudio(1);
    await changeDevices({ hasVideo: true });
    await waitUntilLive(page, 3);
    await changeDevices({ sampleRate: 16000 });
    await waitForAudio(1);
    await page.evaluate(() => void (Reflect.get(window, "videoEncoder").encode = () => { throw new Error("the encoder has failed"); }));
    await waitForText(page, "#problem", "the encoder has failed");
    await waitForAudio(1);
    // A gap leaves the earlier audio where it is.
    const earlierTimes = listFrameTimes(await readStream("news"), audioPid);
    await page.evaluate(() => void (Reflect.get(window, "devices").timestamp += 1000e6));
    await waitForAudio(1);
    await page.evaluate(() => Reflect.get(window, "devices").audioTrack.dispatchEvent(new Event("ended")));
    await waitForText(page, "#status", "Ended");
    assert.equal((await requireEveryFrame(page, "news")).length, 0);
    const times = listFrameTimes(await readStream("news"), audioPid);
    assert.match(await page.locator("#status").innerText(), new RegExp(` ${times.length} audio frames`));
    assert(times.findIndex((time) => time > 1000) > earlierTimes.length);
  },
};

await runInBrowser(
  async (page) => {
    /** @type {string[]} */
    const problems = [];
    page.on("dialog", (dialog) => void dialog.accept());
    page.on("pageerror", (error) => problems.push(error.message));
    await page.setViewportSize({ width: 390, height: 844 });
    await page.addInitScript(countEncodedFrames);
    await page.context().route(`${pageURL}*`, (route) => route.fulfill({ path: `../typescript/dist/page/${route.request().url().slice(pageURL.length)}` }));
    try {
      await scenarios[scenarioName](page);
    } catch (error) {
      console.error(problems, page.isClosed() || (await page.locator("body").innerText()));
      throw error;
    }
    assert.deepEqual(problems, []);
  },
  { proxy: { server: uplink.url }, args: ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"] },
);

process.exit(); // The uplink has open sockets.
