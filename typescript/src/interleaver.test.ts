import assert from "node:assert/strict";
import { test } from "node:test";
import { Interleaver } from "./interleaver.js";

test("video waits for late audio, but not for absent audio", () => {
  const writtenMs: number[] = [];
  const interleaver = new Interleaver((frame) => writtenMs.push(frame.timestampMicroseconds / 1000));
  const addVideo = (...times: number[]) => times.forEach((time) => interleaver.addVideo({ data: Uint8Array.of(), timestampMicroseconds: 1000 * time, isKeyframe: false }));
  addVideo(0, 200, 400, 2000);
  assert.deepEqual(writtenMs, []);
  interleaver.recordAudio(0);
  assert.deepEqual(writtenMs, [0, 200]);
  addVideo(6000);
  assert.deepEqual(writtenMs, [0, 200, 400]);
  interleaver.recordAudio(Infinity);
  addVideo(7000);
  assert.deepEqual(writtenMs, [0, 200, 400, 2000, 6000, 7000]);
});
