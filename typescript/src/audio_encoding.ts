import { AdtsOutputFormat, type AudioSample, AudioSampleSource, canEncodeAudio, NullTarget, Output } from "mediabunny";
import type { EncodedAudioFrame } from "./frame_writer.js";

/** A shorter gap in the input is filled with silence. */
const maxFilledGapSeconds = 1;
/** Beyond this many queued blocks of about 10 ms the encoder is overloaded. */
const maxQueuedSampleCount = 1000;

/** Encodes sound as AAC, the only codec of WebCodecs that every HLS player takes from MPEG-TS. */
export class AudioEncoding {
  private readonly source: AudioSampleSource;
  private readonly output: Output;
  /** The timestamps of the packets that have not come out of the ADTS muxer. */
  private readonly packetSeconds: number[] = [];
  private queuedSampleCount = 0;
  private lastSample = Promise.resolve();
  private endSeconds?: number;
  /** The sum of the long gaps, which the encoder does not see. */
  private gapSeconds = 0;

  constructor(
    bitsPerSecond: number,
    writeFrame: (frame: EncodedAudioFrame) => void,
    private readonly handleError: (error: Error) => void,
  ) {
    this.source = new AudioSampleSource({
      codec: "aac",
      bitrate: bitsPerSecond,
      transform: { sampleRate: 48_000 }, // Below 32 kHz, Mediabunny would choose HE-AAC.
      onEncodedPacket: (packet) => this.packetSeconds.push(packet.timestamp + this.gapSeconds),
    });
    const onFrame = (data: Uint8Array) => writeFrame({ data, timestampMicroseconds: Math.round(this.packetSeconds.shift()! * 1e6) });
    this.output = new Output({ format: new AdtsOutputFormat({ onFrame }), target: new NullTarget() });
    this.output.addAudioTrack(this.source);
  }

  /** Loads an encoder in WebAssembly, of 1 MB, if the browser has none. */
  async start(): Promise<void> {
    if (!(await canEncodeAudio("aac"))) (await import("@mediabunny/aac-encoder")).registerAacEncoder();
    await this.output.start();
  }

  encodeSample(sample: AudioSample): void {
    if (this.queuedSampleCount >= maxQueuedSampleCount) throw new Error(`the AAC encoder is ${maxQueuedSampleCount} blocks behind`);
    const gapSeconds = sample.timestamp - (this.endSeconds ?? sample.timestamp);
    if (gapSeconds > maxFilledGapSeconds) this.gapSeconds += gapSeconds;
    this.endSeconds = sample.timestamp + sample.duration;
    const queued = sample.clone();
    queued.setTimestamp(sample.timestamp - this.gapSeconds);
    this.queuedSampleCount++;
    this.lastSample = this.source
      .add(queued)
      .catch(this.handleError)
      .finally(() => {
        queued.close();
        this.queuedSampleCount--;
      });
  }

  /** Writes the queued frames, and releases the encoder. */
  async finish(): Promise<void> {
    await this.lastSample;
    await (this.endSeconds === undefined ? this.output.cancel() : this.output.finalize());
  }
}
