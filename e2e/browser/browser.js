import assert from "node:assert/strict";
import { chromium } from "playwright-core";

/** @param {string} name */
function getEnvironmentVariable(name) {
  return process.env[name] ?? assert.fail(`environment variable ${name} is not set`);
}

export const server = getEnvironmentVariable("BATON_SERVER");
export const token = getEnvironmentVariable("BATON_TOKEN");

/**
 * Each window would load the address bar's popups in a process of its own, for 1 s of CPU time, even without a display.
 * Chromium reads only the last --disable-features, so this also has those of Playwright that affect pages or send requests.
 */
const disabledFeatures = [
  "WebUIOmniboxPopup,WebUIOmniboxAimPopup",
  "AvoidUnnecessaryBeforeUnloadCheckSync,DestroyProfileOnBrowserClose,PaintHolding,ThirdPartyStoragePartitioning,AvoidCorsURLLoaderRestartOnRedirect",
  "HttpsUpgrades,HttpsFirstBalancedModeAutoEnable,LensOverlay,MediaRouter,OptimizationHints,NetworkTimeServiceQuerying,AimEnabled,PreconnectToSearch",
].join(",");

/**
 * Runs test on a new page of a headless Chromium.
 * @param {(page: import("playwright-core").Page) => Promise<void>} test
 * @param {import("playwright-core").LaunchOptions} options
 */
export async function runInBrowser(test, options = {}) {
  const args = [`--disable-features=${disabledFeatures}`, ...(options.args ?? [])];
  const browser = await chromium.launch({ executablePath: getEnvironmentVariable("CHROMIUM"), ...options, args });
  try {
    const context = await browser.newContext({ viewport: { width: 1400, height: 600 } });
    context.setDefaultTimeout(60000);
    await test(await context.newPage());
  } finally {
    await browser.close();
  }
}

/**
 * Waits until the page's video has played for secondCount more seconds, or has failed. A jump does not count,
 * such as Chromium's to a live window that has moved during a slow join.
 * @param {import("playwright-core").Page} page
 * @param {number} secondCount
 */
export async function waitForPlayback(page, secondCount) {
  const video = await page.evaluateHandle(() => document.getElementsByTagName("video")[0]);
  await page.waitForFunction((video) => video.played.length > 0, video);
  const progress = await video.evaluateHandle((video, secondCount) => ({ time: video.currentTime, endTime: video.currentTime + secondCount, polledMs: performance.now() }), secondCount);
  await page.waitForFunction(
    ({ video, progress }) => {
      const surplusSeconds = video.currentTime - progress.time - (performance.now() - progress.polledMs) / 1000;
      if (surplusSeconds > 1) progress.endTime += surplusSeconds;
      Object.assign(progress, { time: video.currentTime, polledMs: performance.now() });
      return video.currentTime >= progress.endTime || video.error;
    },
    { video, progress },
  );
  assert.equal(await video.evaluate((video) => video.error?.message), undefined);
}
