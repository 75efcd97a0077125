import assert from "node:assert/strict";
import { test } from "node:test";
import { Interleaver } from "./interleaver.js";

test("video waits for a slow audio encoder, but not for absent audio", () => {
  const writtenMs: number[] = [];
  let audioDelayMicroseconds = 2_000_000;
  const interleaver = new Interleaver(
    (frame) => writtenMs.push(frame.timestampMicroseconds / 1000),
    () => audioDelayMicroseconds,
  );
  const addVideo = (...times: number[]) => times.forEach((time) => interleaver.addVideo({ data: Uint8Array.of(), timestampMicroseconds: 1000 * time, isKeyframe: false }));
  addVideo(0, 200, 400, 2000);
  assert.deepEqual(writtenMs, []);
  interleaver.recordAudio(0);
  assert.deepEqual(writtenMs, [0, 200]);
  addVideo(6000);
  assert.deepEqual(writtenMs, [0, 200, 400]);
  audioDelayMicroseconds = 0;
  addVideo(7000);
  assert.deepEqual(writtenMs, [0, 200, 400, 2000, 6000, 7000]);
  audioDelayMicroseconds = 2_000_000;
  addVideo(8000);
  interleaver.recordAudio(Infinity);
  assert.equal(writtenMs.at(-1), 8000);
});
