import assert from "node:assert/strict";
import { test } from "node:test";
import type { VideoSample } from "mediabunny";
import { TrackCapture } from "./track_capture.js";

test("every track omits the same pauses, whatever its samples", async () => {
  let omittedSeconds: number | undefined = 0;
  const startTrack = async () => {
    const timestamps: number[] = [];
    let process!: (sample: VideoSample) => null;
    const capture = new TrackCapture<VideoSample>(
      new EventTarget() as MediaStreamTrack,
      (processSample) => {
        process = processSample;
        return { errorPromise: new Promise(() => {}) } as never;
      },
      { readClockSeconds: () => 0, getOmittedSeconds: () => omittedSeconds, handleSample: (sample) => timestamps.push(sample.timestamp), handleError: assert.ifError },
    );
    await capture.start();
    const addSample = (timestamp: number) => {
      const sample = { timestamp, setTimestamp: (seconds: number) => (sample.timestamp = seconds) };
      process(sample as unknown as VideoSample);
    };
    return { timestamps, addSample };
  };
  const [steady, stalled] = [await startTrack(), await startTrack()];
  for (const track of [steady, stalled]) [0, 1].forEach(track.addSample);
  omittedSeconds = undefined;
  [2, 3, 4].forEach(steady.addSample);
  omittedSeconds = 4;
  [5, 6].forEach(steady.addSample);
  stalled.addSample(6);
  assert.deepEqual(steady.timestamps, [0, 1, 2]);
  assert.deepEqual(stalled.timestamps, [0, 1, 2]);
});
