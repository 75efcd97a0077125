// Uses the status page while the owner of the live stream "news" is killed.
// Its screenshot "status-page" is docs/images/status-page.png.
import assert from "node:assert/strict";
import { server, token, waitForPlayback } from "./browser.js";
import { clickElement, runOnStatusPage, saveScreenshot, submitText, waitForText } from "./status_helpers.js";

await runOnStatusPage(async (page) => {
  /** @type {string[]} */
  const foreignURLs = [];
  page.on("request", (request) => /^http/.test(request.url()) && !request.url().startsWith(server) && foreignURLs.push(request.url()));
  await page.locator("#sites .healthy").nth(4).waitFor();

  await submitText(page, "Stream name", "<b>bold");
  await page.goto(`${server}/#stream=<b>bold`);
  await waitForText(page, "#stream-error", 'bad_stream_name: stream name "<b>bold"');
  await waitForText(page, "#list-summary", "“<b>bold”");
  await page.getByLabel("Stream name").clear();

  await clickElement(page.getByRole("link", { name: "news" }));
  await waitForPlayback(page, 1);
  console.log("playing");

  await waitForText(page, "#sites .error", "unreachable");
  await page.locator("#epochs tr").nth(1).waitFor();
  await page.locator("#connections tr").nth(1).waitFor();
  await waitForText(page, "#publisher", "from 127.0.0.1 · backlog");
  await waitForPlayback(page, 15);
  await saveScreenshot(page, "status-page");

  const { epoch } = await (await page.request.get(`${server}/v1/streams/news/epoch?token=${token}`)).json();
  await page.request.post(`${server}/v1/streams/news/end?epoch=${epoch}&token=${token}`, { failOnStatusCode: true });
  await page.locator("#stream-summary .ended").waitFor();
  await page.reload();
  await waitForPlayback(page, 1);
  const duration = await page.evaluate(() => document.getElementsByTagName("video")[0].duration);
  assert(duration > 15 && duration < 120, `the replay lasts ${duration} s`);
  assert.deepEqual(foreignURLs, []);
});
