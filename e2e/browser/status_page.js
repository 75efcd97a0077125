// Uses the status page while the owner of the live stream "news" is killed.
// With SCREENSHOT set to a file name, it also saves the picture for docs/images/status-page.png.
import assert from "node:assert/strict";
import { runInBrowser, server, token, waitForPlayback } from "./browser.js";

await runInBrowser(async (page) => {
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security Policy") && problems.push(message.text()));
  page.on("request", (request) => /^http/.test(request.url()) && !request.url().startsWith(server) && problems.push(request.url()));

  /**
   * @param {string} label
   * @param {string} text
   */
  async function submitText(label, text) {
    await page.getByLabel(label).fill(text);
    await page.getByLabel(label).press("Enter");
  }

  await page.goto(server);
  await submitText("Access token", "wrong");
  await page.locator("#cluster-error", { hasText: "invalid_token" }).waitFor();
  await submitText("Access token", token);
  await page.locator("#sites .healthy").nth(4).waitFor();

  await submitText("Stream name", "<b>bold");
  await page.locator("#stream-error", { hasText: 'bad_stream_name: stream name "<b>bold"' }).waitFor();

  await page.getByRole("link", { name: "news" }).click();
  await waitForPlayback(page, 1);
  console.log("playing");

  await page.locator("#sites .error", { hasText: "unreachable" }).first().waitFor();
  await page.locator("#epochs tr").nth(1).waitFor();
  await waitForPlayback(page, 15);
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });

  await page.request.post(`${server}/v1/streams/news/end?token=${token}`, { failOnStatusCode: true });
  await page.locator("#stream-summary .ended").waitFor();
  await page.reload();
  await waitForPlayback(page, 1);
  const duration = await page.evaluate(() => document.getElementsByTagName("video")[0].duration);
  assert(duration > 15 && duration < 120, `the replay lasts ${duration} s`);
  assert.deepEqual(problems, []);
});
