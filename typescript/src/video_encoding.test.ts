import assert from "node:assert/strict";
import { test } from "node:test";
import { chooseFormat, VideoEncoding } from "./video_encoding.js";

test("the level covers the size in macroblocks, and the size fits a level", () => {
  const describeFormat = (width: number, height: number, frameRate = 30) => Object.values(chooseFormat(width, height, frameRate)).join(" ");
  assert.equal(describeFormat(1280, 720), "avc1.42e01f 1280 720");
  assert.equal(describeFormat(1280, 720, 60), "avc1.42e02a 1280 720");
  assert.equal(describeFormat(1367, 665), "avc1.42e02a 1366 664");
  assert.equal(describeFormat(3000, 100), "avc1.42e02a 3000 100");
  assert.equal(describeFormat(2880, 5120), "avc1.42e034 2160 3840");
  assert.equal(describeFormat(1, 1), "avc1.42e01f 16 16");
});

test("finish closes an encoder that has stalled for 10 s, and rejects", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const encoder = { state: "configured", encodeQueueSize: 3, flush: () => new Promise(() => {}), close: () => (encoder.state = "closed") };
  Reflect.set(globalThis, "VideoEncoder", function () {
    return encoder;
  });
  const finishing = new VideoEncoding({ frameRate: 30, keyframeIntervalSeconds: 2 }, () => {}, assert.ifError).finish();
  t.mock.timers.tick(10_000);
  await assert.rejects(finishing, /has stalled with encodeQueueSize=3/);
  assert.equal(encoder.state, "closed");
});
