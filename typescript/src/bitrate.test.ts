import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { BitrateAdvisor } from "./bitrate.js";

test("the recommendations equal those of the Go client", () => {
  const path = new URL("../../internal/core/bitrate/testdata/trace.json", import.meta.url);
  const trace: [number, number, number, number, number, number][] = JSON.parse(readFileSync(path, "utf8"));
  const advisor = new BitrateAdvisor();
  assert(trace.some((ack) => ack[5] > 0));
  for (const [nowMs, byteCount, delayMs, backlogBytes, backlogMs, expected] of trace) {
    advisor.recordAck(nowMs, byteCount, delayMs);
    const actual = advisor.recommendBitrate(backlogBytes, backlogMs);
    assert(Math.abs(actual - expected) <= 100, `at ${nowMs} ms: actual=${actual}, expected=${expected}`);
  }
});
