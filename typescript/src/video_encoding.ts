import type { VideoSample } from "mediabunny";
import type { EncodedVideoFrame } from "./frame_writer.js";

/** Beyond this many queued pictures the encoder is overloaded, and further ones would only add delay. */
const maxQueuedFrameCount = 8;
/** A reconfiguration restarts the encoder's rate control, so a small or frequent change is not applied. */
const minBitrateChange = 0.1;
const minReconfigureSeconds = 1;

/** Returns Constrained Baseline, which has no B-frames, at the level for pixelCount. */
function chooseCodec(pixelCount: number): string {
  return `avc1.42e0${pixelCount <= 1280 * 720 ? "1f" : pixelCount <= 1920 * 1088 ? "2a" : "34"}`;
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

  constructor(
    private readonly options: { keyframeIntervalSeconds: number; frameRate: number },
    writeFrame: (frame: EncodedVideoFrame) => void,
    handleError: (error: Error) => void,
  ) {
    this.encoder = new VideoEncoder({
      error: handleError,
      output: (chunk) => {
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
      const [width, height] = [sample.displayWidth & ~1, sample.displayHeight & ~1]; // H.264 needs even sizes.
      const codec = chooseCodec(width * height);
      this.encoder.configure({ codec, width, height, bitrate: bitsPerSecond, framerate: this.options.frameRate, latencyMode: "realtime", avc: { format: "annexb" } });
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

  /** Writes the queued frames, and releases the encoder. */
  async finish(): Promise<void> {
    if (this.encoder.state === "configured") await this.encoder.flush();
    if (this.encoder.state !== "closed") this.encoder.close();
  }
}
