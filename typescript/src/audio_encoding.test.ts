import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { AudioSample, CustomAudioEncoder, EncodedPacket, registerEncoder } from "mediabunny";
import { AudioEncoding } from "./audio_encoding.js";

const sampleRate = 48_000;
/** This bitrate selects FakeEncoder. */
const fakeBitsPerSecond = 100_001;
const fakeEncoders: FakeEncoder[] = [];

/** Returns one packet per block, unless it is paused. */
class FakeEncoder extends CustomAudioEncoder {
  private pausing?: Promise<void>;
  resume = () => {};

  static override supports(_: string, config: AudioEncoderConfig): boolean {
    return config.bitrate === fakeBitsPerSecond;
  }

  init(): void {
    fakeEncoders.push(this);
  }

  pause(): void {
    this.pausing = new Promise((resolve) => (this.resume = resolve));
  }

  async encode(sample: AudioSample): Promise<void> {
    await this.pausing;
    const decoderConfig = { codec: "mp4a.40.2", sampleRate, numberOfChannels: 1, description: Uint8Array.of(0x11, 0x88) };
    this.onPacket(new EncodedPacket(Uint8Array.of(1), "key", sample.timestamp, sample.duration), { decoderConfig });
  }

  async flush(): Promise<void> {
    await this.pausing;
  }

  close(): void {}
}
registerEncoder(FakeEncoder);

async function startEncoding(bitsPerSecond: number) {
  const frameSeconds: number[] = [];
  const encoding = new AudioEncoding(bitsPerSecond, (frame) => frameSeconds.push(frame.timestampMicroseconds / 1e6), assert.ifError);
  await encoding.start();
  let sampleCount = 0;
  const addBlock = (data: Float32Array) => {
    const sample = new AudioSample({ data, format: "f32", sampleRate, numberOfChannels: 1, timestamp: sampleCount / sampleRate });
    encoding.encodeSample(sample);
    sample.close();
    sampleCount += data.length;
  };
  return { encoding, frameSeconds, addBlock };
}

/** Starts with one second of sound, in blocks of 10 ms and in virtual time, and then pauses the encoder. */
async function startPausedEncoding(t: TestContext) {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const started = await startEncoding(fakeBitsPerSecond);
  const captureSeconds = async (secondCount: number, tickMs = 10) => {
    for (let index = 0; index < 100 * secondCount; index++) {
      started.addBlock(new Float32Array(sampleRate / 100));
      await setImmediate();
      t.mock.timers.tick(tickMs);
    }
  };
  await captureSeconds(1);
  const encoder = fakeEncoders.at(-1)!;
  encoder.pause();
  return { ...started, encoder, captureSeconds };
}

/** Checks that the frames are in order and end at endSeconds, and that each block was encoded or counted as skipped. */
function checkFrames(encoding: AudioEncoding, frameSeconds: number[], endSeconds: number): void {
  assert(frameSeconds.every((seconds, index) => index === 0 || seconds > frameSeconds[index - 1]!));
  assert(Math.abs(frameSeconds.at(-1)! - endSeconds) < 0.02, `the last frame is at ${frameSeconds.at(-1)} s`);
  assert(Math.abs(frameSeconds.length / 100 + encoding.skippedSeconds - endSeconds) < 0.02, `${frameSeconds.length} frames, skippedSeconds=${encoding.skippedSeconds}`);
}

test("the encoder in WebAssembly returns loud sounds that follow a faint hum", async () => {
  const { encoding, frameSeconds, addBlock } = await startEncoding(128_000);
  const [beepCount, blockSampleCount] = [16, 19_200];
  for (let beepIndex = 0; beepIndex < beepCount; beepIndex++) {
    const [start, humAmplitude] = [14_000 + 37 * beepIndex, 10 ** -(5 + (beepIndex % 4))];
    const getValue = (index: number) => (index < start ? humAmplitude * Math.sin(index / 150) : index >= start + 960 ? 0 : index % 120 < 60 ? 1 : -1);
    addBlock(Float32Array.from({ length: blockSampleCount }, (_, index) => getValue(index)));
  }
  await encoding.finish();
  assert.equal(encoding.skippedSeconds, 0);
  assert(frameSeconds.length >= (beepCount * blockSampleCount) / 1024);
});

test("an encoder that pauses for 9 s loses no sound", async (t) => {
  const { encoding, frameSeconds, encoder, captureSeconds } = await startPausedEncoding(t);
  await captureSeconds(9);
  encoder.resume();
  await encoding.finish();
  assert.equal(encoding.skippedSeconds, 0);
  checkFrames(encoding, frameSeconds, 10);
});

test("an encoder that is far behind gets no input until it has caught up", async (t) => {
  const { encoding, frameSeconds, encoder, captureSeconds } = await startPausedEncoding(t);
  await captureSeconds(15, 0);
  assert(encoding.getDelaySeconds() < 10.1);
  encoder.resume();
  await setImmediate();
  await captureSeconds(1);
  await encoding.finish();
  assert.equal(Math.round(encoding.skippedSeconds), 5);
  checkFrames(encoding, frameSeconds, 17);
});

test("a stalled encoder is replaced, and its late output is discarded", async (t) => {
  const { encoding, frameSeconds, encoder, captureSeconds } = await startPausedEncoding(t);
  await captureSeconds(12);
  encoder.resume();
  await captureSeconds(1);
  await encoding.finish();
  assert.notEqual(fakeEncoders.at(-1), encoder);
  assert.equal(Math.round(encoding.skippedSeconds), 10);
  checkFrames(encoding, frameSeconds, 14);
});

for (const queuedSeconds of [0, 3]) {
  test(`finish returns after 10 s if the encoder has stalled with ${queuedSeconds} s of sound`, async (t) => {
    const { encoding, captureSeconds } = await startPausedEncoding(t);
    await captureSeconds(queuedSeconds);
    const finishing = encoding.finish();
    t.mock.timers.tick(10_000);
    await finishing;
    assert.equal(Math.round(encoding.skippedSeconds), queuedSeconds);
  });
}
