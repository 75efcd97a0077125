import { findFirstUnitHeader, Muxer, type VideoCodec } from "./mpegts.js";
import type { ChunkOptions } from "./protocol.js";

/** The least time between two chunks that start an HLS segment. */
const minSegmentMicroseconds = 750_000;
/** HLS joins timestamps across a shorter step. */
const maxStepMicroseconds = 1_000_000;
/** About 10 s. */
const maxHeldAudioFrameCount = 500;
const maxAdtsFrameBytes = 8191;

export interface FrameWriterOptions {
  video?: VideoCodec;
  audio?: "aac";
}

export interface EncodedAudioFrame {
  /** One AAC frame with its ADTS header. */
  data: Uint8Array;
  /** The presentation time. Both tracks use one clock, with any origin. */
  timestampMicroseconds: number;
}

export interface EncodedVideoFrame {
  /** One access unit in Annex B. A keyframe must contain its parameter sets. */
  data: Uint8Array;
  timestampMicroseconds: number;
  /** Needed only for video with B-frames. */
  decodeTimestampMicroseconds?: number;
  isKeyframe: boolean;
  /** Marks a keyframe that has other parameter sets, or follows missing frames. */
  isDiscontinuity?: boolean;
}

/** The part of a Publisher that a FrameWriter uses. */
export interface ChunkWriter {
  write(payload: Uint8Array, options: ChunkOptions): void;
  expectContinuousInput(): void;
}

/**
 * Publishes encoded frames as MPEG-TS, one chunk each, with the flags and timestamps that HLS needs.
 * A call that throws, as for buffer_full, takes nothing of its frame, and can be repeated.
 */
export class FrameWriter {
  private readonly muxer: Muxer;
  /** The audio that precedes the first video frame, and is written after it. */
  private readonly heldAudioFrames: EncodedAudioFrame[] = [];
  /** The main track is the video, or else the audio. mainTime is the decode time of its last frame. */
  private mainTime?: number;
  private mainStep = 0;
  private segmentTime = 0;
  private hasTimestampJump = false;

  constructor(
    private readonly publisher: ChunkWriter,
    private readonly options: FrameWriterOptions,
  ) {
    if (![undefined, "h264", "h265"].includes(options.video) || ![undefined, "aac"].includes(options.audio) || !(options.video || options.audio)) {
      throw new TypeError(`video=${options.video} and audio=${options.audio}, expected video h264 or h265, audio aac, or both`);
    }
    this.muxer = new Muxer(options.video, options.audio !== undefined);
    publisher.expectContinuousInput();
  }

  writeVideo({ data, timestampMicroseconds, decodeTimestampMicroseconds = timestampMicroseconds, isKeyframe, isDiscontinuity }: EncodedVideoFrame): void {
    if (!this.options.video) throw new TypeError("writeVideo needs the option video");
    if (findFirstUnitHeader(data) === undefined) throw new TypeError("the video frame does not begin with a start code; configure the encoder for Annex B");
    if (!isKeyframe && this.mainTime === undefined) throw new TypeError("the first video frame must be a keyframe");
    checkTimestamp(timestampMicroseconds);
    checkTimestamp(decodeTimestampMicroseconds);
    this.writeHeldAudio();
    this.writeMainFrame(decodeTimestampMicroseconds, isKeyframe, isDiscontinuity ?? false, () =>
      this.muxer.encodeVideo(data, timestampMicroseconds, decodeTimestampMicroseconds, isKeyframe),
    );
  }

  writeAudio({ data, timestampMicroseconds }: EncodedAudioFrame): void {
    if (!this.options.audio) throw new TypeError("writeAudio needs the option audio");
    if (data[0] !== 0xff || (data[1]! & 0xf6) !== 0xf0 || data.length > maxAdtsFrameBytes) {
      throw new TypeError(`the audio frame of ${data.length} bytes is not one ADTS frame; configure the encoder for ADTS`);
    }
    checkTimestamp(timestampMicroseconds);
    if (!this.options.video) {
      this.writeMainFrame(timestampMicroseconds, true, false, (startsSegment) => this.muxer.encodeAudio(data, timestampMicroseconds, startsSegment));
    } else if (this.mainTime !== undefined) {
      this.writeHeldAudio();
      this.writeAudioChunk({ data, timestampMicroseconds });
    } else if (this.heldAudioFrames.length < maxHeldAudioFrameCount) {
      this.heldAudioFrames.push({ data: Uint8Array.from(data), timestampMicroseconds });
    } else {
      throw new RangeError(`${maxHeldAudioFrameCount} audio frames are waiting for the first video frame`);
    }
  }

  /** Writes the audio that has waited for the first video frame. Call it before the end of the stream. */
  flush(): void {
    this.writeHeldAudio();
    if (this.heldAudioFrames.length > 0) throw new RangeError(`${this.heldAudioFrames.length} audio frames are not written, because no video frame was`);
  }

  private writeHeldAudio(): void {
    while (this.mainTime !== undefined && this.heldAudioFrames[0]) {
      this.writeAudioChunk(this.heldAudioFrames[0]);
      this.heldAudioFrames.shift();
    }
  }

  private writeAudioChunk({ data, timestampMicroseconds }: EncodedAudioFrame): void {
    this.writeChunk(() => this.muxer.encodeAudio(data, timestampMicroseconds, false), { timestampMicroseconds: this.mainTime });
  }

  private writeMainFrame(time: number, canStartSegment: boolean, isMarked: boolean, encode: (startsSegment: boolean) => Uint8Array): void {
    const step = time - (this.mainTime ?? time);
    // A long step to a keyframe is a gap. One to another frame is a variable frame rate.
    const hasTimestampJump = this.hasTimestampJump || step < 0 || (canStartSegment && step > this.mainStep + maxStepMicroseconds);
    const isDiscontinuity = canStartSegment && (isMarked || hasTimestampJump || this.mainTime === undefined);
    const isKeyframe = isDiscontinuity || (canStartSegment && time - this.segmentTime >= minSegmentMicroseconds);
    this.writeChunk(() => encode(isKeyframe), { timestampMicroseconds: time, isKeyframe, isDiscontinuity });
    this.mainTime = time;
    this.mainStep = Math.max(step, 0);
    this.hasTimestampJump = hasTimestampJump && !isDiscontinuity;
    if (isKeyframe) this.segmentTime = time;
  }

  private writeChunk(encode: () => Uint8Array, options: ChunkOptions): void {
    const packetCounts = new Map(this.muxer.packetCounts);
    try {
      this.publisher.write(encode(), options);
    } catch (error) {
      this.muxer.packetCounts = packetCounts;
      throw error;
    }
  }
}

function checkTimestamp(microseconds: number): void {
  if (!(Math.abs(microseconds) <= Number.MAX_SAFE_INTEGER)) throw new RangeError(`timestamp=${microseconds}, expected a number of microseconds`);
}
