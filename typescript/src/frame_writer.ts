import { Marker } from "./marker.js";
import { findFirstUnitHeader, Muxer, scanPicture, type VideoCodec } from "./mpegts.js";
import type { ChunkOptions } from "./protocol.js";

const defaultTrackTimeoutMs = 1000;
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
  checkSpace(byteCount: number): void;
  appendPayload(payload: Uint8Array, options: ChunkOptions): void;
  addFlushCallback(flush: () => void): void;
  expectContinuousInput(): void;
}

interface HeldFrame {
  decodeMicroseconds: number;
  write(): void;
}

/**
 * Publishes encoded frames as MPEG-TS, with the flags and timestamps that HLS needs.
 * A call that throws, as for buffer_full, takes nothing of its frame, and can be repeated.
 */
export class FrameWriter {
  private readonly muxer = new Muxer();
  private readonly marker = new Marker();
  private hasVideoFrame = false;
  /** The first frames, until each track has one. Players expect the first tables to list every track. */
  private heldFrames?: { video: HeldFrame[]; audio: HeldFrame[] };
  private holdTimer?: ReturnType<typeof setTimeout>;

  /** trackTimeoutMs limits the wait for a track's first frame, in real time and in media time. */
  constructor(
    private readonly publisher: ChunkWriter,
    private readonly options: FrameWriterOptions,
    private readonly trackTimeoutMs = defaultTrackTimeoutMs,
  ) {
    if (![undefined, "h264", "h265"].includes(options.video) || ![undefined, "aac"].includes(options.audio) || !(options.video || options.audio)) {
      throw new TypeError(`video=${options.video} and audio=${options.audio}, expected video h264 or h265, audio aac, or both`);
    }
    if (options.video && options.audio) this.heldFrames = { video: [], audio: [] };
    publisher.addFlushCallback(() => this.flush());
    publisher.expectContinuousInput();
  }

  writeVideo({ data, timestampMicroseconds, decodeTimestampMicroseconds = timestampMicroseconds, isKeyframe, isDiscontinuity }: EncodedVideoFrame): void {
    const codec = this.options.video;
    if (!codec) throw new TypeError("writeVideo needs the option video");
    if (findFirstUnitHeader(data) === undefined) throw new TypeError("the video frame does not begin with a start code; configure the encoder for Annex B");
    if (!isKeyframe && !this.hasVideoFrame) throw new TypeError("the first video frame must be a keyframe");
    checkTimestamp(timestampMicroseconds);
    checkTimestamp(decodeTimestampMicroseconds);
    const decodeTime = Math.round(decodeTimestampMicroseconds);
    this.addFrame(codec, decodeTime, data, (data) => {
      const payload = this.muxer.encodeVideo(data, timestampMicroseconds, decodeTimestampMicroseconds, isKeyframe);
      if (isDiscontinuity) this.marker.endTimeline();
      this.publisher.appendPayload(payload, this.marker.markVideo({ decodeTime, isKeyframe, byteCount: payload.length, ...scanPicture(codec, data) }));
    });
    this.hasVideoFrame = true;
  }

  writeAudio({ data, timestampMicroseconds }: EncodedAudioFrame): void {
    if (!this.options.audio) throw new TypeError("writeAudio needs the option audio");
    if (data[0] !== 0xff || (data[1]! & 0xf6) !== 0xf0 || data.length > maxAdtsFrameBytes) {
      throw new TypeError(`the audio frame of ${data.length} bytes is not one ADTS frame; configure the encoder for ADTS`);
    }
    checkTimestamp(timestampMicroseconds);
    const decodeTime = Math.round(timestampMicroseconds);
    this.addFrame("aac", decodeTime, data, (data) => {
      const options = this.marker.markAudio(decodeTime, data, this.muxer.hasVideo);
      this.publisher.appendPayload(this.muxer.encodeAudio(data, timestampMicroseconds, options.isKeyframe ?? false), options);
    });
  }

  /** Stops waiting for the first frame of a track. The publisher calls it when it ends or stops. */
  flush(): void {
    const { video = [], audio = [] } = this.heldFrames ?? {};
    this.heldFrames = undefined;
    clearTimeout(this.holdTimer);
    while (video[0] || audio[0]) {
      const isVideoNext = (video[0]?.decodeMicroseconds ?? Infinity) <= (audio[0]?.decodeMicroseconds ?? Infinity);
      (isVideoNext ? video : audio).shift()!.write();
    }
  }

  private addFrame(codec: VideoCodec | "aac", decodeMicroseconds: number, data: Uint8Array, write: (data: Uint8Array) => void): void {
    this.publisher.checkSpace(data.length);
    this.muxer.listTrack(codec);
    if (!this.heldFrames) return write(data);
    const { video, audio } = this.heldFrames;
    const [frames, copy] = [codec === "aac" ? audio : video, Uint8Array.from(data)];
    frames.push({ decodeMicroseconds, write: () => write(copy) });
    this.holdTimer ??= setTimeout(() => this.flush(), this.trackTimeoutMs);
    if ((video[0] && audio[0]) || Math.abs(decodeMicroseconds - frames[0]!.decodeMicroseconds) >= 1000 * this.trackTimeoutMs) this.flush();
  }
}

function checkTimestamp(microseconds: number): void {
  if (!(Math.abs(microseconds) <= Number.MAX_SAFE_INTEGER)) throw new RangeError(`timestamp=${microseconds}, expected a number of microseconds`);
}
