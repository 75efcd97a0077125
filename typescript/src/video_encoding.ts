import type { VideoSample } from "mediabunny";
import type { EncodedVideoFrame } from "./frame_writer.js";
import { StallTimer } from "./stall_timer.js";

/** Beyond this many queued pictures the encoder is overloaded, and further ones would only add delay. */
const maxQueuedFrameCount = 8;
/** A reconfiguration restarts the encoder's rate control, so a small or frequent change is not applied. */
const minBitrateChange = 0.1;
const minReconfigureSeconds = 1;

/** The limits of H.264's levels 3.1, 4.2 and 5.2 (Table A-1), in macroblocks of 16x16 pixels. */
const levels = [
  { code: "1f", maxMacroblocks: 3600, maxMacroblocksPerSecond: 108_000 },
  { code: "2a", maxMacroblocks: 8704, maxMacroblocksPerSecond: 522_240 },
  { code: "34", maxMacroblocks: 36_864, maxMacroblocksPerSecond: 2_073_600 },
];
/** A larger picture is scaled down to fit, in either orientation. That is within level 5.2. */
const [maxLongSide, maxShortSide] = [3840, 2160];
const minSide = 16;

/** Returns an even size that encoders take, and Constrained Baseline, which has no B-frames, at the level for that size. */
export function chooseFormat(displayWidth: number, displayHeight: number, frameRate: number): { codec: string; width: number; height: number } {
  const scale = Math.min(1, maxLongSide / Math.max(displayWidth, displayHeight), maxShortSide / Math.min(displayWidth, displayHeight));
  const scaleSide = (side: number) => Math.max(minSide, Math.round(side * scale) & ~1);
  const [width, height] = [scaleSide(displayWidth), scaleSide(displayHeight)];
  const [columnCount, rowCount] = [Math.ceil(width / 16), Math.ceil(height / 16)];
  const frameMacroblocks = Math.max(columnCount * rowCount, Math.max(columnCount, rowCount) ** 2 / 8); // A.3.1 also limits each side.
  const level = levels.find((level) => frameMacroblocks <= level.maxMacroblocks && columnCount * rowCount * frameRate <= level.maxMacroblocksPerSecond);
  return { codec: `avc1.42e0${(level ?? levels.at(-1)!).code}`, width, height };
}

/** Encodes pictures as H.264 with WebCodecs. Mediabunny's own encoder cannot change its bitrate. */
export class VideoEncoding {
  /** The pictures that an overloaded encoder did not take. */
  skippedFrameCount = 0;
  bitsPerSecond = 0;
  private readonly encoder: VideoEncoder;
  private configuredSeconds = -Infinity;
  private keyframeSeconds = -Infinity;
  private isAfterGap = false;
  private discontinuityMicroseconds?: number;
  private stallTimer?: StallTimer;

  constructor(
    private readonly options: { keyframeIntervalSeconds: number; frameRate: number },
    writeFrame: (frame: EncodedVideoFrame) => void,
    handleError: (error: Error) => void,
  ) {
    this.encoder = new VideoEncoder({
      error: handleError,
      output: (chunk) => {
        this.stallTimer?.recordOutput();
        const data = new Uint8Array(chunk.byteLength);
        chunk.copyTo(data);
        writeFrame({ data, timestampMicroseconds: chunk.timestamp, isKeyframe: chunk.type === "key", isDiscontinuity: chunk.timestamp === this.discontinuityMicroseconds });
      },
    });
  }

  /** Makes the next picture a keyframe and a discontinuity. */
  markGap(): void {
    this.isAfterGap = true;
  }

  encodeSample(sample: VideoSample, bitsPerSecond: number): void {
    if (this.encoder.encodeQueueSize >= maxQueuedFrameCount) {
      this.skippedFrameCount++;
      return;
    }
    const seconds = sample.timestamp;
    if (Math.abs(bitsPerSecond - this.bitsPerSecond) > minBitrateChange * this.bitsPerSecond && seconds - this.configuredSeconds >= minReconfigureSeconds) {
      const { frameRate } = this.options;
      const format = chooseFormat(sample.displayWidth, sample.displayHeight, frameRate);
      this.encoder.configure({ ...format, bitrate: bitsPerSecond, framerate: frameRate, latencyMode: "realtime", avc: { format: "annexb" } });
      this.bitsPerSecond = bitsPerSecond;
      this.configuredSeconds = seconds;
    }
    const keyFrame = this.isAfterGap || seconds - this.keyframeSeconds >= this.options.keyframeIntervalSeconds;
    const frame = sample.toVideoFrame();
    if (keyFrame) this.keyframeSeconds = seconds;
    if (this.isAfterGap) this.discontinuityMicroseconds = frame.timestamp;
    this.isAfterGap = false;
    try {
      this.encoder.encode(frame, { keyFrame });
    } finally {
      frame.close();
    }
  }

  /** Writes the queued frames, and releases the encoder. It rejects if the encoder stalls. */
  async finish(): Promise<void> {
    try {
      await new Promise<void>((resolve, reject) => {
        this.stallTimer = new StallTimer(
          () => true,
          () => reject(new Error(`the video encoder has stalled with encodeQueueSize=${this.encoder.encodeQueueSize}`)),
        );
        if (this.encoder.state === "configured") this.encoder.flush().then(resolve, reject);
        else resolve();
      });
    } finally {
      this.stallTimer?.stop();
      if (this.encoder.state !== "closed") this.encoder.close();
    }
  }
}
