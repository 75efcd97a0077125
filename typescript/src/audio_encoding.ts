// The encoder is imported with this module, because a start during an outage could not download it.
import { registerAacEncoder } from "@mediabunny/aac-encoder";
import { AdtsOutputFormat, AudioSample, AudioSampleSource, canEncodeAudio, NullTarget, Output } from "mediabunny";
import type { EncodedAudioFrame } from "./frame_writer.js";
import { outputSampleRate, Resampler } from "./resampler.js";

/** A smaller distance between a block's timestamp and the end of the previous block is jitter. */
const maxJitterSeconds = 0.04;
/** A shorter gap in the input is filled with silence. */
const maxFilledGapSeconds = 1;
/** Beyond this many queued blocks of about 10 ms the encoder is overloaded. */
const maxQueuedSampleCount = 1000;

/** Encodes sound as AAC, the only codec of WebCodecs that every HLS player takes from MPEG-TS. */
export class AudioEncoding {
  private readonly source: AudioSampleSource;
  private readonly output: Output;
  /** It has the channels of the first block. */
  private resampler?: Resampler;
  /** The timestamps of the packets that have not come out of the ADTS muxer. */
  private readonly packetSeconds: number[] = [];
  private queuedSampleCount = 0;
  private lastSample = Promise.resolve();
  /** The end of the encoder's input. The encoder's clock omits long gaps. */
  private endSeconds?: number;
  /** The start of the encoder's last packet, or of its input. */
  private encodedSeconds?: number;
  /** From startSeconds of the encoder's clock on, the track's clock is offsetSeconds ahead. The first applies to the last packet. */
  private readonly offsets = [{ startSeconds: -Infinity, offsetSeconds: 0 }];

  constructor(
    bitsPerSecond: number,
    writeFrame: (frame: EncodedAudioFrame) => void,
    private readonly handleError: (error: Error) => void,
  ) {
    this.source = new AudioSampleSource({ codec: "aac", bitrate: bitsPerSecond, onEncodedPacket: (packet) => this.packetSeconds.push(packet.timestamp) });
    const onFrame = (data: Uint8Array) => {
      const seconds = (this.encodedSeconds = this.packetSeconds.shift()!);
      while (this.offsets[1] && this.offsets[1].startSeconds <= seconds) this.offsets.shift();
      writeFrame({ data, timestampMicroseconds: Math.round((seconds + this.offsets[0]!.offsetSeconds) * 1e6) });
    };
    this.output = new Output({ format: new AdtsOutputFormat({ onFrame }), target: new NullTarget() });
    this.output.addAudioTrack(this.source);
  }

  /** Uses an encoder in WebAssembly if the browser has none. */
  async start(): Promise<void> {
    if (!(await canEncodeAudio("aac"))) registerAacEncoder();
    await this.output.start();
  }

  /** Returns the duration of the input that the encoder has not returned. */
  getDelayMicroseconds(): number {
    return ((this.endSeconds ?? 0) - (this.encodedSeconds ?? 0)) * 1e6;
  }

  /** The sample rate and the channels may change at any block. */
  encodeSample(sample: AudioSample): void {
    if (this.queuedSampleCount >= maxQueuedSampleCount) throw new Error(`the AAC encoder is ${maxQueuedSampleCount} blocks behind`);
    const timestamp = this.chooseTimestamp(sample);
    if (timestamp === undefined) return;
    const input = new Float32Array(sample.numberOfFrames * sample.numberOfChannels);
    sample.copyTo(input, { format: "f32", planeIndex: 0 });
    this.resampler ??= new Resampler(sample.numberOfChannels);
    const data = this.resampler.convertBlock(input, sample.sampleRate, sample.numberOfChannels);
    const queued = new AudioSample({ data, timestamp, format: "f32", sampleRate: outputSampleRate, numberOfChannels: this.resampler.channelCount });
    this.encodedSeconds ??= timestamp;
    this.endSeconds = timestamp + queued.duration;
    this.queuedSampleCount++;
    this.lastSample = this.source
      .add(queued)
      .catch(this.handleError)
      .finally(() => {
        queued.close();
        this.queuedSampleCount--;
      });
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
    await (this.endSeconds === undefined ? this.output.cancel() : this.output.finalize());
  }
}
