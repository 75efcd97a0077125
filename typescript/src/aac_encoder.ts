// The encoder is imported with this module, because a start during an outage could not download it.
// It stays at 1.64.0: the FFmpeg of 1.66 loops forever on some loud sounds after silence (journal/bugs/k1840-aac-encoder-loops.md).
import { registerAacEncoder } from "@mediabunny/aac-encoder";
import { AdtsOutputFormat, AudioSample, AudioSampleSource, canEncodeAudio, NullTarget, Output } from "mediabunny";
import type { EncodedAudioFrame } from "./frame_writer.js";
import { outputSampleRate, Resampler } from "./resampler.js";

/** A smaller distance between a block's timestamp and the end of the previous block is jitter. */
const maxJitterSeconds = 0.04;
/** A shorter gap in the input is filled with silence. */
const maxFilledGapSeconds = 1;

/** Registers an encoder in WebAssembly if the browser has none. */
export async function prepareAacEncoder(): Promise<void> {
  if (!(await canEncodeAudio("aac"))) registerAacEncoder();
}

/** One instance of Mediabunny's encoder, with its clock. Its queue has no limit. */
export class AacEncoder {
  private readonly source: AudioSampleSource;
  private readonly output: Output;
  private readonly starting: Promise<void>;
  /** The timestamps of the packets that have not come out of the ADTS muxer. */
  private readonly packetSeconds: number[] = [];
  private lastSample = Promise.resolve();
  /** The end of the encoder's input. The encoder's clock omits long gaps. */
  private endSeconds?: number;
  /** The start of the encoder's last packet, or of its input. */
  private encodedSeconds?: number;
  /** From startSeconds of the encoder's clock on, the track's clock is offsetSeconds ahead. The first applies to the last packet. */
  private readonly offsets = [{ startSeconds: -Infinity, offsetSeconds: 0 }];

  constructor(
    bitsPerSecond: number,
    private readonly resampler: Resampler,
    private writeFrame: (frame: EncodedAudioFrame) => void,
    private handleError: (error: Error) => void,
  ) {
    this.source = new AudioSampleSource({ codec: "aac", bitrate: bitsPerSecond, onEncodedPacket: (packet) => this.packetSeconds.push(packet.timestamp) });
    const onFrame = (data: Uint8Array) => {
      const seconds = (this.encodedSeconds = this.packetSeconds.shift()!);
      while (this.offsets[1] && this.offsets[1].startSeconds <= seconds) this.offsets.shift();
      this.writeFrame({ data, timestampMicroseconds: Math.round((seconds + this.offsets[0]!.offsetSeconds) * 1e6) });
    };
    this.output = new Output({ format: new AdtsOutputFormat({ onFrame }), target: new NullTarget() });
    this.output.addAudioTrack(this.source);
    this.starting = this.output.start();
  }

  /** Returns the duration of the input that the encoder has not returned. */
  getDelaySeconds(): number {
    return (this.endSeconds ?? 0) - (this.encodedSeconds ?? 0);
  }

  encodeSample(sample: AudioSample): void {
    const timestamp = this.chooseTimestamp(sample);
    if (timestamp === undefined) return;
    const input = new Float32Array(sample.numberOfFrames * sample.numberOfChannels);
    sample.copyTo(input, { format: "f32", planeIndex: 0 });
    const data = this.resampler.convertBlock(input, sample.sampleRate, sample.numberOfChannels);
    const queued = new AudioSample({ data, timestamp, format: "f32", sampleRate: outputSampleRate, numberOfChannels: this.resampler.channelCount });
    this.encodedSeconds ??= timestamp;
    this.endSeconds = timestamp + queued.duration;
    this.lastSample = this.starting
      .then(() => this.source.add(queued))
      .catch((error) => this.handleError(error))
      .finally(() => queued.close());
  }

  /** Returns the time of sample on the encoder's clock, or undefined if a device whose clock is fast has already covered it. */
  private chooseTimestamp(sample: AudioSample): number | undefined {
    const { offsetSeconds } = this.offsets.at(-1)!;
    const seconds = sample.timestamp - offsetSeconds;
    const { endSeconds = seconds } = this;
    const stepSeconds = seconds - endSeconds;
    if (Math.abs(stepSeconds) > maxFilledGapSeconds) this.offsets.push({ startSeconds: endSeconds, offsetSeconds: offsetSeconds + stepSeconds });
    else if (stepSeconds > maxJitterSeconds) return seconds; // Mediabunny inserts the silence.
    else if (stepSeconds < -maxJitterSeconds - sample.duration) return undefined;
    return endSeconds;
  }

  /** Writes the queued frames, and releases the encoder. */
  async finish(): Promise<void> {
    await this.lastSample;
    await this.output.finalize();
  }

  /** Discards the queue and any later output. Mediabunny releases the encoder only once its current call returns. */
  cancel(): void {
    this.writeFrame = this.handleError = () => {};
    this.output.cancel().catch(() => {}); // Nothing depends on this encoder any more.
  }
}
