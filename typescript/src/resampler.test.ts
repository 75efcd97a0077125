import assert from "node:assert/strict";
import { test } from "node:test";
import { outputSampleRate, Resampler } from "./resampler.js";

test("each block is returned at once, and a tone continues across changes of format", () => {
  const computeTone = (seconds: number) => Math.sin(2 * Math.PI * 100 * seconds);
  for (const channelCount of [1, 2]) {
    const resampler = new Resampler(channelCount);
    let [seconds, outputCount] = [0, 0];
    for (const [sampleRate, inputChannelCount] of [[48_000, 1], [44_100, 2], [16_000, 1], [96_000, 6]] as const) {
      for (let block = 0; block < 50; block++, seconds += 128 / sampleRate) {
        const input = Float32Array.from({ length: 128 * inputChannelCount }, (_, index) => computeTone(seconds + Math.floor(index / inputChannelCount) / sampleRate));
        const output = resampler.convertBlock(input, sampleRate, inputChannelCount);
        for (const [index, value] of output.entries()) {
          assert(Math.abs(value - computeTone((outputCount + Math.floor(index / channelCount)) / outputSampleRate)) < 0.08, `sampleRate=${sampleRate}, block=${block}`);
        }
        outputCount += output.length / channelCount;
      }
      assert(Math.abs(outputCount - seconds * outputSampleRate) < 3);
    }
  }
});
