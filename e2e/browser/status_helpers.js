import assert from "node:assert/strict";
import { once } from "node:events";
import { runInBrowser, server, token } from "./browser.js";

/** @import { Page } from "playwright-core" */

/**
 * Runs test on the status page. It fails on a script error, a violation of the content security
 * policy, or a URL that holds the operator's token.
 * @param {(page: Page) => Promise<void>} test
 */
export function runOnStatusPage(test) {
  return runInBrowser(async (page) => {
    /** @type {string[]} */
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("console", (message) => message.text().includes("Content Security Policy") && problems.push(message.text()));
    page.on("request", (request) => request.url().includes(token) && problems.push(`${request.url()} holds the token`));
    await openStatusPage(page);
    try {
      await test(page);
    } catch (error) {
      console.error(problems, await page.locator("body").innerText());
      throw error;
    }
    assert.deepEqual(problems, []);
  });
}

/** @param {Page} page */
export async function openStatusPage(page) {
  await page.goto(server);
  await submitText(page, "Access token", token);
  // The first rendering of the cluster section moves everything below it.
  await page.locator("#sites .healthy").first().waitFor();
}

/**
 * Waits until a pointer can click element, and clicks it with one event. A section that renders
 * between mousedown and mouseup would move element, and the click would be lost.
 * @param {import("playwright-core").Locator} element
 */
export async function clickElement(element) {
  await element.click({ trial: true });
  await element.dispatchEvent("click");
}

/**
 * @param {Page} page
 * @param {string} label
 * @param {string} text
 */
export async function submitText(page, label, text) {
  await page.getByLabel(label).fill(text);
  await page.getByLabel(label).press("Enter");
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} text
 */
export function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/**
 * Has the Go test perform one of its browserActions, and returns the result.
 * @param {string} name
 */
export async function requestAction(name) {
  console.log(name);
  const [reply] = await once(process.stdin.resume(), "data");
  process.stdin.pause();
  return String(reply).trim();
}

/**
 * Saves the page as NAME.png in $SCREENSHOT_DIRECTORY, if that is set.
 * @param {Page} page
 * @param {string} name
 */
export async function saveScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${name}.png`, fullPage: true });
}
