// Publishes a camera, a microphone or any other MediaStream. It runs only in a browser.

import { AudioEncoding } from "./audio_encoding.js";
import { toError } from "./error.js";
import { type ChunkWriter, type EncodedAudioFrame, FrameWriter } from "./frame_writer.js";
import { Interleaver } from "./interleaver.js";
import { Publisher, type PublisherOptions, type PublisherStatus } from "./publisher.js";
import { captureAudio, captureVideo } from "./track_capture.js";
import { VideoEncoding } from "./video_encoding.js";

/** The buffer keeps this much free for the frames that the encoders hold when capture pauses. */
const maxReserveBytes = 8 << 20;
/** MPEG-TS adds about this much to AAC, and this factor to video. */
const audioOverheadBitsPerSecond = 50_000;
const videoOverheadFactor = 1.05;
const minVideoBitsPerSecond = 100_000;
/** The longest that the first frames wait for the other track. A slow device takes seconds to start an encoder. */
const trackTimeoutMs = 5000;

export interface MediaStreamPublisherOptions extends PublisherOptions {
  /** The default is 2,500,000. */
  videoBitsPerSecond?: number;
  /** The default is 128,000. */
  audioBitsPerSecond?: number;
  /** The default is 2. */
  keyframeIntervalSeconds?: number;
  /** Lowers the video bitrate while the uplink is too slow for it. The default is true. */
  adaptsBitrate?: boolean;
  /** Reports that capture has paused because the buffer is full, or continues because half of it is free. */
  onPauseChange?: (isPaused: boolean) => void;
}

export interface MediaStreamPublisherStatus extends PublisherStatus {
  /** The encoder's current setting. */
  videoBitsPerSecond: number;
  /** The frames that were encoded and written. */
  videoFrameCount: number;
  audioFrameCount: number;
  /** The pictures that were not encoded, because the device is too slow. */
  skippedFrameCount: number;
  /** The sound that was not encoded, because the device is too slow or the encoder has stalled. */
  skippedAudioMs: number;
  /** Set while the buffer is full. Nothing is captured then, and pausedMs adds up that time. */
  isPaused: boolean;
  pausedMs: number;
  /** The first failure of a track or its encoder. The other track continues. */
  trackError: Error | undefined;
}

interface Track {
  capture: { start(): Promise<void>; stop(): Promise<void> };
  /** Writes what the encoder holds. */
  finishEncoding(): Promise<void>;
  stopping?: Promise<void>;
}

/**
 * Encodes the first video track and the first audio track of a MediaStream, and publishes them as one session.
 * Once done has settled, every encoded frame is acked or in publisher.listUnackedPayloads().
 */
export class MediaStreamPublisher {
  /** Its done reports the end of the broadcast, and it keeps the unacked bytes after a failure. */
  readonly publisher: Publisher;
  /** Like publisher.done, but it also rejects if a track has failed. What was encoded is still delivered then. */
  readonly done: Promise<number>;

  private readonly writer: FrameWriter;
  private readonly tracks: Track[] = [];
  private readonly interleaver = new Interleaver(
    (frame) => this.writeFrame("videoFrameCount", () => this.writer.writeVideo(frame)),
    () => (this.audio?.getDelaySeconds() ?? 0) * 1e6,
  );
  /** The time of the first sample of either track. */
  private originMs?: number;
  private video?: VideoEncoding;
  private audio?: AudioEncoding;
  private readonly frameCounts = { videoFrameCount: 0, audioFrameCount: 0 };
  private pauseStartMs?: number;
  private pausedMs = 0;
  private trackError?: Error;
  private readonly starting: Promise<void>;
  private finishing?: Promise<void>;
  private readonly listeners = new AbortController();

  /** Starts to capture at once, and connects in the background. The caller stops the tracks after end. */
  static async start(mediaStream: MediaStream, options: MediaStreamPublisherOptions): Promise<MediaStreamPublisher> {
    const [videoTrack] = mediaStream.getVideoTracks();
    const [audioTrack] = mediaStream.getAudioTracks();
    const tracks = [videoTrack, audioTrack].filter((track) => track !== undefined);
    if (tracks.length === 0 || tracks.some((track) => track.readyState === "ended")) throw new TypeError("mediaStream has no track, or one that has ended");
    if (videoTrack && !("VideoEncoder" in globalThis)) throw new Error("this page has no WebCodecs; it needs https:// or localhost, and a current browser");
    for (const name of ["videoBitsPerSecond", "audioBitsPerSecond", "keyframeIntervalSeconds"] as const) {
      if (!((options[name] ?? 1) > 0)) throw new RangeError(`${name}=${options[name]}, expected a positive number`);
    }
    const started = new MediaStreamPublisher(options, videoTrack, audioTrack);
    try {
      await started.starting;
    } catch (error) {
      started.publisher.close();
      throw error;
    }
    return started;
  }

  private constructor(
    private readonly options: MediaStreamPublisherOptions,
    videoTrack?: MediaStreamVideoTrack,
    audioTrack?: MediaStreamAudioTrack,
  ) {
    const publisher = (this.publisher = new Publisher(options));
    // An encoder cannot take a frame back, so neither a full buffer nor a failure refuses one. Both stop the capture instead.
    const chunkWriter: ChunkWriter = {
      checkSpace() {},
      appendPayload: (payload, chunkOptions) => publisher.appendPayload(payload, chunkOptions),
      addFlushCallback: (flush) => publisher.addFlushCallback(flush),
      expectContinuousInput: () => publisher.expectContinuousInput(),
    };
    this.writer = new FrameWriter(chunkWriter, { video: videoTrack && "h264", audio: audioTrack && "aac" }, trackTimeoutMs);
    this.starting = this.startCapture(videoTrack, audioTrack);
    this.done = publisher.done.finally(() => this.finishCapture()).then((endOffset) => (this.trackError ? Promise.reject(this.trackError) : endOffset));
    this.done.catch(() => {}); // end returns it.
  }

  /** Stops capturing, waits until every frame is acked, and ends the stream. It returns the end offset. */
  async end(): Promise<number> {
    await this.finishCapture();
    void this.publisher.end();
    return this.done;
  }

  getStatus(): MediaStreamPublisherStatus {
    return {
      ...this.publisher.getStatus(),
      ...this.frameCounts,
      videoBitsPerSecond: this.video?.bitsPerSecond ?? 0,
      skippedFrameCount: this.video?.skippedFrameCount ?? 0,
      skippedAudioMs: (this.audio?.skippedSeconds ?? 0) * 1000,
      isPaused: this.pauseStartMs !== undefined,
      pausedMs: this.getPausedMs(),
      trackError: this.trackError,
    };
  }

  private getPausedMs(): number {
    return this.pausedMs + (this.pauseStartMs === undefined ? 0 : performance.now() - this.pauseStartMs);
  }

  private readClockSeconds(): number {
    this.originMs ??= performance.now();
    return (performance.now() - this.originMs) / 1000;
  }

  private getOmittedSeconds(): number | undefined {
    return this.pauseStartMs === undefined ? this.pausedMs / 1000 : undefined;
  }

  private async startCapture(videoTrack?: MediaStreamVideoTrack, audioTrack?: MediaStreamAudioTrack): Promise<void> {
    if (videoTrack) this.addVideoTrack(videoTrack);
    if (audioTrack) await this.addAudioTrack(audioTrack);
    addEventListener("online", () => this.publisher.getStatus().isConnected || this.publisher.notifyNetworkChange(), { signal: this.listeners.signal });
    await Promise.all(this.tracks.map((track) => track.capture.start()));
  }

  private addVideoTrack(mediaTrack: MediaStreamVideoTrack): void {
    const frameRate = mediaTrack.getSettings().frameRate || 30;
    const handleError = (error: Error) => this.handleTrackError(track, error);
    const video = new VideoEncoding({ frameRate, keyframeIntervalSeconds: this.options.keyframeIntervalSeconds ?? 2 }, (frame) => this.interleaver.addVideo(frame), handleError);
    const capture = captureVideo(mediaTrack, frameRate, {
      readClockSeconds: () => this.readClockSeconds(),
      getOmittedSeconds: () => this.getOmittedSeconds(),
      handleSample: (sample) => video.encodeSample(sample, this.chooseVideoBitrate()),
      handleError,
    });
    const track: Track = { capture, finishEncoding: () => video.finish() };
    this.tracks.push(track);
    this.video = video;
  }

  private async addAudioTrack(mediaTrack: MediaStreamAudioTrack): Promise<void> {
    const handleError = (error: Error) => this.handleTrackError(track, error);
    const writeFrame = (frame: EncodedAudioFrame) => {
      this.writeFrame("audioFrameCount", () => this.writer.writeAudio(frame));
      this.interleaver.recordAudio(frame.timestampMicroseconds);
    };
    const audio = new AudioEncoding(this.getAudioBitrate(), writeFrame, handleError);
    const capture = captureAudio(mediaTrack, {
      readClockSeconds: () => this.readClockSeconds(),
      getOmittedSeconds: () => this.getOmittedSeconds(),
      handleSample: (sample) => audio.encodeSample(sample),
      handleError,
    });
    const track: Track = { capture, finishEncoding: () => audio.finish().finally(() => this.interleaver.recordAudio(Infinity)) };
    this.tracks.push(track);
    this.audio = audio;
    await audio.start();
  }

  private getAudioBitrate(): number {
    return this.options.audioBitsPerSecond ?? 128_000;
  }

  private chooseVideoBitrate(): number {
    const { videoBitsPerSecond = 2_500_000, adaptsBitrate = true } = this.options;
    const total = adaptsBitrate ? this.publisher.getStatus().recommendedBitsPerSecond : Infinity;
    const available = (total - (this.audio ? this.getAudioBitrate() + audioOverheadBitsPerSecond : 0)) / videoOverheadFactor;
    return Math.round(Math.min(videoBitsPerSecond, Math.max(available, minVideoBitsPerSecond)));
  }

  private writeFrame(counter: keyof typeof this.frameCounts, write: () => void): void {
    try {
      write();
      this.frameCounts[counter]++;
    } catch (error) {
      this.trackError ??= toError(error); // The encoder has returned an invalid frame.
    }
    const reserveBytes = Math.min(maxReserveBytes, this.publisher.maxBufferBytes / 2);
    if (this.pauseStartMs === undefined && !this.finishing && this.publisher.getStatus().freeBytes < reserveBytes) {
      this.pauseCapture(reserveBytes).catch(() => {}); // done has the error.
    }
  }

  /** A full buffer holds the oldest video, so it is the camera that waits. */
  private async pauseCapture(reserveBytes: number): Promise<void> {
    const startMs = performance.now();
    this.pauseStartMs = startMs;
    queueMicrotask(() => this.options.onPauseChange?.(true)); // An exception in it must not prevent the resumption.
    await this.publisher.waitForSpace((this.publisher.maxBufferBytes + reserveBytes) / 2);
    this.pausedMs += performance.now() - startMs;
    this.pauseStartMs = undefined;
    this.video?.markGap();
    this.options.onPauseChange?.(false);
  }

  private handleTrackError(track: Track, error: Error): void {
    this.trackError ??= error;
    void this.stopTrack(track);
    if (this.tracks.every(({ stopping }) => stopping)) this.end().catch(() => {}); // done has the error.
  }

  private stopTrack(track: Track): Promise<void> {
    const recordError = (error: unknown) => void (this.trackError ??= toError(error));
    track.stopping ??= track.capture.stop().catch(recordError).then(track.finishEncoding).catch(recordError);
    return track.stopping;
  }

  private finishCapture(): Promise<void> {
    const finish = async () => {
      await this.starting.catch(() => {}); // start reports the error.
      this.listeners.abort();
      await Promise.all(this.tracks.map((track) => this.stopTrack(track)));
      this.writer.flush();
    };
    this.finishing ??= finish();
    return this.finishing;
  }
}
