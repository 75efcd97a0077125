import type { AudioSample } from "mediabunny";
import { AacEncoder, prepareAacEncoder } from "./aac_encoder.js";
import type { EncodedAudioFrame } from "./frame_writer.js";
import { Resampler } from "./resampler.js";
import { StallTimer, stallTickCount } from "./stall_timer.js";

/** An encoder that is this far behind gets no input until it is at most resumeDelaySeconds behind. The queue then has 3.8 MB of stereo. */
const maxDelaySeconds = 10;
const resumeDelaySeconds = 2;
/** An encoder may hold this much input until it gets more. */
const maxLookaheadSeconds = 0.5;

/**
 * Encodes sound as AAC, the only codec of WebCodecs that every HLS player takes from MPEG-TS.
 * A slow encoder costs sound, and a stalled one is replaced. Neither fails the track.
 */
export class AudioEncoding {
  /** The duration of the sound that a slow or stalled encoder did not encode. */
  skippedSeconds = 0;
  private encoder?: AacEncoder;
  /** It has the channels of the first block. */
  private resampler?: Resampler;
  private stallTimer?: StallTimer;
  private isSkipping = false;
  /** Set during finish. It ends the wait for the encoder. */
  private abortFinish?: () => void;

  constructor(
    private readonly bitsPerSecond: number,
    private readonly writeFrame: (frame: EncodedAudioFrame) => void,
    private readonly handleError: (error: Error) => void,
  ) {}

  async start(): Promise<void> {
    await prepareAacEncoder();
    this.stallTimer = new StallTimer(
      () => this.abortFinish !== undefined || this.getDelaySeconds() > maxLookaheadSeconds,
      () => this.discardEncoder(),
    );
  }

  /** Returns the duration of the input that the encoder has not returned. */
  getDelaySeconds(): number {
    return this.encoder?.getDelaySeconds() ?? 0;
  }

  /** The sample rate and the channels may change at any block. */
  encodeSample(sample: AudioSample): void {
    this.isSkipping = this.getDelaySeconds() > (this.isSkipping ? resumeDelaySeconds : maxDelaySeconds);
    if (this.isSkipping) return void (this.skippedSeconds += sample.duration);
    this.resampler ??= new Resampler(sample.numberOfChannels);
    this.encoder ??= new AacEncoder(this.bitsPerSecond, this.resampler, (frame) => this.handleFrame(frame), this.handleError);
    this.encoder.encodeSample(sample);
  }

  private handleFrame(frame: EncodedAudioFrame): void {
    this.stallTimer?.recordOutput();
    this.writeFrame(frame);
  }

  /** The next encoder gets twice the time, so that a slow start succeeds, and few stalled workers accumulate. */
  private discardEncoder(): void {
    this.skippedSeconds += this.getDelaySeconds();
    this.encoder?.cancel();
    this.encoder = undefined;
    this.stallTimer!.maxTickCount *= 2;
    this.abortFinish?.();
  }

  /** Writes the queued frames unless the encoder stalls, and releases it. */
  async finish(): Promise<void> {
    if (this.stallTimer) this.stallTimer.maxTickCount = stallTickCount;
    try {
      await Promise.race([this.encoder?.finish(), new Promise<void>((resolve) => (this.abortFinish = resolve))]);
    } finally {
      this.stallTimer?.stop();
    }
  }
}
