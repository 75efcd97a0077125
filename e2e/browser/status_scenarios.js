// Runs the scenario that its argument names. e2e/status_page_test.go provides the actions.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { server, token, waitForPlayback } from "./browser.js";
import { clickElement, openStatusPage, requestAction, runOnStatusPage, saveScreenshot, submitText, waitForText } from "./status_helpers.js";

/** @import { Page } from "playwright-core" */

/** Runs in the page, and compares whether any visible text is green with isExpected. */
function checkGreenText(/** @type {boolean} */ isExpected) {
  const hasGreenText = [...document.querySelectorAll("body *")].some((element) => {
    const [red, green, blue] = (getComputedStyle(element).color.match(/\d+/g) ?? []).map(Number);
    return element.checkVisibility() && green > Math.max(red, blue) + 30;
  });
  return hasGreenText === isExpected;
}

/** @param {Page} page */
async function waitForHealthyPage(page) {
  await page.locator("#cluster:not(.stale) .healthy").nth(3).waitFor();
  await page.locator("#stream:not(.stale) .live").waitFor();
  await page.locator("#alert").waitFor({ state: "hidden" });
  await waitForText(page, "#player-caption", "Following the live stream.");
  await page.waitForFunction(checkGreenText, true);
}

/** @param {Page} page */
async function openLiveStream(page) {
  await page.getByRole("link", { name: "news" }).click();
  await waitForHealthyPage(page);
  await waitForPlayback(page, 0.5);
}

/**
 * @param {Page} page
 * @param {string | RegExp} alertText
 * @param {string[]} staleSectionIds
 */
async function waitForOutage(page, alertText, staleSectionIds = ["cluster", "list", "stream"]) {
  await waitForText(page, "#alert", alertText);
  for (const id of staleSectionIds) await waitForText(page, `#${id}-age`, "Out of date");
  await waitForText(page, "#player-caption", "unknown");
  await page.waitForFunction(checkGreenText, false);
}

/** @param {Page} page */
async function waitForReplayFromStart(page) {
  await page.waitForFunction(() => {
    const video = document.getElementsByTagName("video")[0];
    return video.src.includes("replay") && Number.isFinite(video.duration) && video.duration > 7 && video.played.length > 0 && video.played.start(0) < 1;
  });
  await waitForPlayback(page, 0.5);
}

/**
 * @param {Page} page
 * @param {number} width
 */
function waitForWidth(page, width) {
  return page.waitForFunction((width) => document.getElementsByTagName("video")[0].videoWidth === width, width);
}

/** @param {Page} page */
async function requirePhoneLayout(page) {
  await page.setViewportSize({ width: 320, height: 640 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
}

/** @type {Record<string, (page: Page) => Promise<void>>} */
const scenarios = {
  async killServingNode(page) {
    await openLiveStream(page);
    await requestAction("pause");
    await waitForOutage(page, "overdue");
    await requestAction("resume");
    await waitForHealthyPage(page);

    await requestAction("kill");
    await waitForOutage(page, "does not answer");
    await waitForText(page, "#player-message", "does not answer");
    await saveScreenshot(page, "dead-node");
    await requirePhoneLayout(page);
    await saveScreenshot(page, "dead-node-phone");

    assert.equal(await page.locator("#other-nodes a").count(), 4);
    await page.locator("#other-nodes a").first().click();
    await page.locator("#token-prompt").waitFor();
    await submitText(page, "Access token", token);
    await waitForHealthyPage(page);
    await waitForPlayback(page, 0.5);
    await saveScreenshot(page, "phone");
  },

  async loseQuorum(page) {
    await openLiveStream(page);
    await waitForText(page, "#copies", /: 0$/);
    await requestAction("partition");
    await waitForOutage(page, "quorum", ["stream"]);
    await waitForText(page, "#sites", "not ready");
    await waitForText(page, "#copies", /: unknown$/);
    await waitForText(page, "#list-summary", "are not listed");
    await waitForText(page, "#player-message", /no_quorum|unavailable/);
    await waitForText(page, "#other-nodes .unreachable-offer a:nth-of-type(3)", "/1");
    assert.equal(await page.locator("#other-nodes .reachable-offer a").count(), 1);
    await saveScreenshot(page, "no-quorum");
    await requestAction("heal");
    await waitForHealthyPage(page);
    await page.locator("#player-message").waitFor({ state: "hidden" });
    await waitForPlayback(page, 0.5);
  },

  async useTokens(page) {
    await openLiveStream(page);
    assert(!(await page.content()).includes(token), "the page holds the token");
    const link = new URL((await page.getByRole("link", { name: "Live playlist" }).getAttribute("href")) ?? "", server);
    await page.request.get(link.href, { failOnStatusCode: true });

    await submitText(page, "Access token", link.searchParams.get("token") ?? "");
    await waitForText(page, "#cluster-error", "enter a token that allows read on “*”");
    await waitForText(page, "#list-error", /open a stream by its name.*only publish shows nothing/);
    await waitForPlayback(page, 0.5);
    await submitText(page, "Stream name", "sports");
    await waitForText(page, "#stream-error", "baton token --stream sports --action read");
    await submitText(page, "Stream name", "news");

    for (const invalidToken of ["wrong", "“quoted”"]) {
      await submitText(page, "Access token", invalidToken);
      await waitForText(page, "#alert", /does not accept the token.*baton token/);
    }

    await submitText(page, "Access token", await requestAction("issue expiring token"));
    await waitForHealthyPage(page);
    await waitForOutage(page, /has expired.*baton token/);

    await submitText(page, "Access token", token);
    await waitForHealthyPage(page);
    await waitForPlayback(page, 0.5);
    await page.request.post(`${server}/v1/revocations?token=${token}`, { data: { token }, failOnStatusCode: true });
    await waitForOutage(page, /was revoked.*baton token/);
  },

  async followStreamState(page) {
    await requestAction("publish");
    await openLiveStream(page);
    await page.getByRole("button", { name: "Replay" }).click();
    await waitForText(page, "#player-caption", "Replay. The stream is still being published.");
    await waitForReplayFromStart(page);
    await page.getByRole("button", { name: "Watch live" }).click();
    await waitForPlayback(page, 0.5);

    await requestAction("disconnect");
    await waitForText(page, "#player-caption", "The last video received. The publisher is disconnected.");
    await requestAction("end");
    await waitForText(page, "#player-caption", "The last video received. The stream has ended.");
    assert.match((await page.locator("video").getAttribute("src")) ?? "", /index\.m3u8/);

    // The second broadcast has another width, so a frame of the first cannot pass for it.
    const widths = await page.evaluateHandle(() => {
      const video = document.getElementsByTagName("video")[0];
      const widths = new Set();
      video.addEventListener("timeupdate", () => video.videoWidth && document.getElementById("player-caption")?.textContent === "Following the live stream." && widths.add(video.videoWidth));
      return widths;
    });
    await requestAction("publish at width 320");
    await waitForHealthyPage(page);
    await waitForPlayback(page, 1);
    assert.deepEqual(await widths.evaluate((widths) => [...widths]), [320]);

    await requestAction("delete");
    await waitForText(page, "#stream-error", "not_found");
    assert(await page.locator("#stream-details").isHidden());
    assert.equal(await page.locator("video").getAttribute("src"), null);
    await waitForText(page, "#list-summary", "Found no live stream.");
  },

  async replayAcrossTheEnd(page) {
    await openLiveStream(page);
    await page.getByRole("button", { name: "Replay" }).click();
    await waitForReplayFromStart(page);
    const video = page.locator("video");
    await page.waitForFunction(() => document.getElementsByTagName("video")[0].currentTime > 3);
    const liveDuration = await video.evaluate((/** @type {HTMLVideoElement} */ video) => video.duration);
    await requestAction("wait for more segments");
    const position = await video.evaluate((/** @type {HTMLVideoElement} */ video) => video.currentTime);
    const shownTimes = await video.evaluateHandle((/** @type {HTMLVideoElement} */ video) => {
      /** @type {number[]} */
      const times = [];
      /** @type {VideoFrameRequestCallback} */
      const recordFrame = (_, { mediaTime }) => {
        if (getComputedStyle(video).objectPosition === "50% 50%") times.push(mediaTime);
        video.requestVideoFrameCallback(recordFrame);
      };
      video.requestVideoFrameCallback(recordFrame);
      return times;
    });
    await requestAction("end");
    await waitForText(page, "#player-caption", "Replay. The stream has ended.");
    await page.waitForFunction((duration) => document.getElementsByTagName("video")[0].duration > duration + 1, liveDuration);
    await waitForPlayback(page, 0.5);
    assert((await video.evaluate((/** @type {HTMLVideoElement} */ video) => video.currentTime)) >= position, "the replay restarted");
    await page.waitForFunction(() => getComputedStyle(document.getElementsByTagName("video")[0]).objectPosition === "50% 50%");
    assert.deepEqual(await shownTimes.evaluate((times) => times.filter((time) => time < 1)), [], "the first frames were shown again");
  },

  async keepReplayPosition(page) {
    const video = page.locator("video");
    const readVideo = () => video.evaluate((/** @type {HTMLVideoElement} */ { currentTime, paused, videoWidth }) => ({ second: Math.round(currentTime), paused, videoWidth }));
    await submitText(page, "Stream name", "news");
    await waitForText(page, "#player-caption", "Replay. The publisher is disconnected.");
    await waitForReplayFromStart(page);
    await video.evaluate((/** @type {HTMLVideoElement} */ video) => {
      video.pause();
      video.currentTime = 5;
    });
    const source = await video.getAttribute("src");

    await requestAction("end");
    await waitForText(page, "#player-caption", "Replay. The stream has ended.");
    await page.waitForFunction((source) => {
      const video = document.getElementsByTagName("video")[0];
      return video.getAttribute("src") !== source && video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
    }, source);
    assert.deepEqual(await readVideo(), { second: 5, paused: true, videoWidth: 160 });

    await requestAction("publish at width 320");
    await waitForText(page, "#player-caption", "Replay. The stream is still being published.");
    await page.locator("#broadcasts li").nth(1).waitFor();
    assert.deepEqual(await readVideo(), { second: 5, paused: true, videoWidth: 160 });
    await clickElement(page.getByRole("button", { name: "Watch live" }));
    await waitForWidth(page, 320);

    // With a longer target, Chromium reloads the playlist too seldom for segments of 1 s. The stalls themselves depend on timing.
    const playlist = await page.request.get(new URL((await video.getAttribute("src")) ?? "", server).href);
    assert.match(await playlist.text(), /#EXT-X-TARGETDURATION:1\n/);
  },

  // "Evening-News" has two ended broadcasts, of the widths 160 and 320. "evening-sport" is disconnected, and "late" has a backlog.
  async supportACreator(page) {
    await page.setViewportSize({ width: 1400, height: 1000 });
    await page.getByLabel("Stream name").fill("EVENING");
    await waitForText(page, "#recordings li:nth-child(1)", /evening-sport\s*not ended/);
    await waitForText(page, "#recordings li:nth-child(2)", /Evening-News\s*ended/);
    await clickElement(page.getByRole("link", { name: "evening-sport" }));
    await waitForText(page, "#connections", /Publisher closed the connection without ending the stream.* closed/);

    await submitText(page, "Stream name", "g-n");
    await waitForText(page, "#stream-title", "Evening-News");
    await waitForText(page, "#connections", "Publisher ended the stream normally. finished");
    await waitForWidth(page, 320);
    await clickElement(page.locator("#broadcasts button").nth(1));
    await waitForWidth(page, 160);
    await waitForPlayback(page, 0.5);
    await waitForText(page, "#player-caption", /^Replay of .*The stream has ended/);
    await saveScreenshot(page, "support");
    await clickElement(page.locator("#broadcasts button").first());
    await waitForWidth(page, 320);

    await page.setViewportSize({ width: 390, height: 700 });
    await saveScreenshot(page, "support-phone");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
    await page.getByLabel("Stream name").clear();
    await page.getByRole("link", { name: "camera-23" }).waitFor();
    await waitForText(page, "#streams .backlog", /^\d+\ss\sbehind$/);
    for (const name of ["late", "camera-23", "camera-23"]) {
      // One step, because each poll replaces the list.
      await page.getByRole("link", { name, exact: true }).evaluate((link) => link.scrollIntoView({ block: "center" }));
      await clickElement(page.getByRole("link", { name, exact: true }));
      await waitForText(page, "#stream-title", name);
      await page.locator("#stream-details").waitFor();
      await page.locator("#broadcasts li").waitFor();
      const { y = NaN } = (await page.locator("#stream-title").boundingBox()) ?? {};
      assert(y >= 0 && y < 350, `the title of ${name} is at y=${y}`);
      if (name === "late") await page.locator("#publisher .backlog").waitFor();
      assert.equal(await page.locator("#publisher .backlog").count(), name === "late" ? 1 : 0);
      if (name === "late") await saveScreenshot(page, "late-phone");
    }
    await page.getByLabel("Only late streams").check();
    await page.waitForFunction(() => [...document.querySelectorAll("#streams a")].map((link) => link.textContent).join() === "late");
  },

  // The page gets no status between the end of one broadcast and the start of the next.
  async replayAcrossAMissedEnd(page) {
    const video = page.locator("video");
    await submitText(page, "Stream name", "news");
    await waitForText(page, "#player-caption", "Replay.");
    await waitForReplayFromStart(page);
    await video.evaluate((/** @type {HTMLVideoElement} */ video) => video.pause());
    await page.route(/\/v1\/streams\/news$/, (route) => route.abort());
    await waitForText(page, "#player-caption", "unknown");
    const expectedCount = Number(await requestAction("start the next broadcast"));
    await page.unrouteAll({ behavior: "wait" });
    await waitForText(page, "#player-caption", "Replay. The stream is still being published.");

    const source = await page.waitForFunction(() => document.getElementsByTagName("video")[0].getAttribute("src"));
    for (const url of [await source.jsonValue(), await page.getByRole("link", { name: "Replay playlist" }).getAttribute("href")]) {
      const playlist = await (await page.request.get(new URL(url ?? "", server).href)).text();
      assert.equal(playlist.match(/#EXTINF/g)?.length, expectedCount, playlist);
      assert.match(playlist, /#EXT-X-ENDLIST/);
    }
  },

  // A status without the first byte stands for a broadcast of which retention has removed only a part.
  async replayTrimmedStream(page) {
    await submitText(page, "Stream name", "news");
    await waitForText(page, "#player-caption", "The stream has ended. Retention or a deletion has removed all of its video.");
    await page.route(/\/v1\/streams\/news$/, async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), start_offset: 1, broadcast_start_offset: 0 } }));
    await waitForText(page, "#player-caption", "The stream has ended. Retention has removed the beginning of the broadcast.");
    await page.unrouteAll({ behavior: "wait" });
  },

  // The replay begins while the stream is disconnected. Later statuses have more bytes, and have lost all of that replay's.
  async trimPastAReplay(page) {
    await submitText(page, "Stream name", "news");
    await waitForReplayFromStart(page);
    await page.route(/\/v1\/streams\/news$/, async (route) => {
      const status = await (await route.fetch()).json();
      await route.fulfill({ json: { ...status, start_offset: status.committed_offset, committed_offset: 2 * status.committed_offset } });
    });
    await waitForText(page, "#player-caption", "Retention has removed this part.");
    await page.unrouteAll({ behavior: "wait" });

    await requestAction("end");
    await waitForText(page, "#broadcasts li", /\d\ss/);
    await page.route(/\/v1\/streams\/news$/, async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), start_offset: 1 } }));
    await clickElement(page.locator("#broadcasts button"));
    await waitForText(page, "#player-caption", /^Replay of .*Retention has removed the beginning of the broadcast/);
    await page.unrouteAll({ behavior: "wait" });
  },

  // "news-east" is disconnected.
  async followSearchResults(page) {
    await page.getByLabel("Stream name").fill("news");
    await waitForText(page, "#recordings li", /news-east\s*not ended/);
    await requestAction("end");
    await waitForText(page, "#recordings li", /news-east\s*ended/);
    await requestAction("publish news-west");
    await waitForText(page, "#recordings li", /news-west\s*ended/);

    for (const text of ["news", "s w"]) {
      const searches = ["streams", "broadcasts"].map((path) => page.waitForResponse((response) => response.url().includes(`/v1/${path}?`) && response.url().includes(path === "streams" ? "limit=2" : "from=")));
      await submitText(page, "Stream name", text);
      await Promise.all(searches);
      await page.waitForResponse(/v1\/streams\?limit=25/);
      assert.equal(new URL(page.url()).hash, "", `Enter after “${text}” left the list`);
    }
    await page.getByLabel("Stream name").fill("news");
    await waitForText(page, "#recordings li", "news-east");
    await requestAction("delete");
    await page.locator("#recordings li", { hasText: "news-east" }).waitFor({ state: "detached" });

    // Every page has a next one, as for a stream with more broadcasts than a search reads.
    await page.route(/v1\/broadcasts\?search=/, async (route) => {
      const response = await route.fetch({ url: route.request().url().replace("after=more", "after=") });
      await route.fulfill({ json: { ...(await response.json()), next_after: "more" } });
    });
    await submitText(page, "Stream name", "west");
    await waitForText(page, "#stream-title", "news-west");
    await page.unrouteAll({ behavior: "wait" });
  },

  async tellAStopFromAKill(page) {
    for (const [name, text] of [["stopped", /stopped its encoder normally.* stopped/], ["killed", /closed the connection without ending.* closed/]]) {
      await submitText(page, "Stream name", String(name));
      await waitForText(page, "#connections", text);
    }
  },

  // Segments have 1 s, but for an earlier one of 4 s.
  async joinAfterALongSegment(page) {
    await submitText(page, "Stream name", "news");
    await waitForPlayback(page, 0.5);
    const playlist = await page.request.get(new URL((await page.locator("video").getAttribute("src")) ?? "", server).href);
    assert.match(await playlist.text(), /#EXT-X-TARGETDURATION:1\n/);
  },

  async explainPlayerErrors(page) {
    await submitText(page, "Stream name", "TEST");
    await waitForText(page, "#stream-error", "no stream has exactly the name “TEST”");
    await submitText(page, "Stream name", "TEX");
    await waitForText(page, "#player-message", /has no keyframe.*HLS needs MPEG-TS/);
    await submitText(page, "Stream name", "mpeg2");
    await waitForText(page, "#player-message", "this browser cannot play it");

    await page.route(/\.ts\?/, (route) => route.fulfill({ status: 503, json: { code: "unavailable", message: "no replica answers" } }));
    await submitText(page, "Stream name", "h264");
    await waitForText(page, "#player-message", "unavailable: no replica answers");
    await page.unrouteAll();
    await waitForReplayFromStart(page);
    assert.equal(await page.locator("#player-message").textContent(), "");
  },

  async joinNewStream(page) {
    await submitText(page, "Stream name", "news");
    const outcome = await page.waitForFunction(() => {
      if (document.getElementById("player-message")?.textContent?.includes("cannot play it")) return "blames the browser";
      const { played } = document.getElementsByTagName("video")[0];
      return played.length > 0 && played.end(0) > played.start(0) + 1 && "plays";
    }, undefined, { timeout: 60000 });
    assert.equal(await outcome.jsonValue(), "plays");
  },

  // Chromium can fail if a live playlist loads while the element is paused.
  async joinLiveStream(page) {
    const pausedStates = await page.evaluateHandle(() => {
      const video = document.getElementsByTagName("video")[0];
      /** @type {boolean[]} */
      const states = [];
      video.addEventListener("loadstart", () => states.push(video.paused), { once: true });
      return states;
    });
    await submitText(page, "Stream name", "news");
    await page.waitForFunction((states) => states.length > 0, pausedStates);
    assert.deepEqual(await pausedStates.jsonValue(), [false], "the element is paused when its playlist starts to load");
  },

  // The two broadcasts of the stream have the widths 160 and 320.
  async replayReusedName(page) {
    await submitText(page, "Stream name", "news");
    const width = await page.waitForFunction(() => document.getElementsByTagName("video")[0].videoWidth);
    assert.equal(await width.jsonValue(), 320, "the page replays an earlier broadcast");
  },

  async searchAndPageList(page) {
    /** @param {string[]} expected */
    const waitForNames = (expected) =>
      page.waitForFunction((text) => [...document.querySelectorAll("#streams a")].map((link) => link.textContent).join() === text, expected.join());
    const names = (await requestAction("list names")).split(" ");
    await waitForNames(names.slice(0, 25));
    await page.getByRole("button", { name: "Next" }).click();
    await waitForNames(names.slice(25, 50));
    await page.getByRole("button", { name: "Next" }).click();
    await waitForNames(names.slice(50));
    assert(await page.getByRole("button", { name: "Next" }).isDisabled());

    await page.locator("#streams a").last().click();
    await page.locator("#epochs tr").first().waitFor();
    await requirePhoneLayout(page);
    await saveScreenshot(page, "list-phone");
    await page.getByRole("button", { name: "Previous" }).click();
    await waitForNames(names.slice(25, 50));

    const matches = names.filter((name) => name.includes("odd"));
    await page.getByLabel("Stream name").fill("ODD");
    await waitForNames(matches.slice(0, 25));
    await page.getByRole("button", { name: "Next" }).click();
    await waitForNames(matches.slice(25));
  },

  // The joins are spread over one keyframe interval, and each must play without a retry.
  async joinLongGOPs(firstPage) {
    const browser = firstPage.context().browser() ?? assert.fail("the page has no browser");
    const joins = Array.from({ length: 12 }, async (_, index) => {
      const page = await browser.newPage();
      page.setDefaultTimeout(60000);
      await openStatusPage(page);
      const errors = await page.evaluateHandle(() => {
        /** @type {unknown[]} */
        const errors = [];
        const video = document.getElementsByTagName("video")[0];
        video.addEventListener("error", () => errors.push(video.error?.message));
        return errors;
      });
      await sleep((index * 10000) / 12);
      await submitText(page, "Stream name", "news");
      await waitForPlayback(page, 2);
      assert.deepEqual(await errors.jsonValue(), []);
      assert(await page.evaluate(() => document.getElementsByTagName("video")[0].getVideoPlaybackQuality().totalVideoFrames > 25), "no video was decoded");
      await page.close();
    });
    await Promise.all(joins);
  },
};

await runOnStatusPage(scenarios[process.argv[2]]);
console.log("done");
