// Publishes a camera, a microphone or any other MediaStream. It runs only in a browser.

import { type AudioSample, MediaStreamAudioTrackSource, MediaStreamVideoTrackSource, Mp4OutputFormat, NullTarget, Output, type VideoSample } from "mediabunny";
import { AudioEncoding } from "./audio_encoding.js";
import { toError } from "./error.js";
import { FrameWriter } from "./frame_writer.js";
import { Interleaver } from "./interleaver.js";
import { Publisher, type PublisherOptions, type PublisherStatus } from "./publisher.js";
import { VideoEncoding } from "./video_encoding.js";

/** The buffer keeps this much free for the frames that the encoders hold when capture pauses. */
const maxReserveBytes = 8 << 20;
/** MPEG-TS adds about this much to AAC, and this factor to video. */
const audioOverheadBitsPerSecond = 50_000;
const videoOverheadFactor = 1.05;
const minVideoBitsPerSecond = 100_000;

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
  /** Set while the buffer is full. Nothing is captured then, and pausedMs adds up that time. */
  isPaused: boolean;
  pausedMs: number;
}

/** Encodes the first video track and the first audio track of a MediaStream, and publishes them as one session. */
export class MediaStreamPublisher {
  /** Its done reports the end of the broadcast, and it keeps the unacked bytes after a failure. */
  readonly publisher: Publisher;
  /** Like publisher.done, but it also rejects if capture or encoding fails. What was encoded is still delivered then. */
  readonly done: Promise<number>;

  private readonly writer: FrameWriter;
  /** Mediabunny captures tracks in every browser, on one clock. Its output gets no sample. */
  private readonly capture = new Output({ format: new Mp4OutputFormat({ fastStart: false }), target: new NullTarget() });
  private readonly sources: (MediaStreamVideoTrackSource | MediaStreamAudioTrackSource)[] = [];
  private readonly interleaver = new Interleaver((frame) => this.writeFrame("videoFrameCount", () => this.writer.writeVideo(frame)));
  private video?: VideoEncoding;
  private audio?: AudioEncoding;
  private readonly frameCounts = { videoFrameCount: 0, audioFrameCount: 0 };
  private pauseStartMs?: number;
  private pausedMs = 0;
  private captureError?: Error;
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
    this.publisher = new Publisher(options);
    this.writer = new FrameWriter(this.publisher, { video: videoTrack && "h264", audio: audioTrack && "aac" });
    this.starting = this.startCapture(videoTrack, audioTrack);
    this.done = this.publisher.done.finally(() => this.finishCapture()).then((endOffset) => (this.captureError ? Promise.reject(this.captureError) : endOffset));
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
      isPaused: this.pauseStartMs !== undefined,
      pausedMs: this.pausedMs + (this.pauseStartMs === undefined ? 0 : performance.now() - this.pauseStartMs),
    };
  }

  private async startCapture(videoTrack?: MediaStreamVideoTrack, audioTrack?: MediaStreamAudioTrack): Promise<void> {
    if (videoTrack) this.addVideoTrack(videoTrack);
    if (audioTrack) await this.addAudioTrack(audioTrack);
    else this.interleaver.recordAudio(Infinity);
    this.addListeners([videoTrack, audioTrack]);
    await this.capture.start();
  }

  private addVideoTrack(track: MediaStreamVideoTrack): void {
    const { frameRate = 30, displaySurface } = track.getSettings();
    const video = new VideoEncoding(
      { frameRate: frameRate || 30, keyframeIntervalSeconds: this.options.keyframeIntervalSeconds ?? 2 },
      (frame) => this.interleaver.addVideo(frame),
      (error) => this.handleError(error),
    );
    // A screen or a canvas has frames only when it changes, so it is sampled. So is a track that the browser cannot read directly.
    const isSampled = displaySurface !== undefined || "canvas" in track || !("MediaStreamTrackProcessor" in globalThis);
    const process = (sample: VideoSample) => {
      video.encodeSample(sample, this.chooseVideoBitrate());
      return null;
    };
    const config = { codec: "avc", bitrate: 1, sizeChangeBehavior: "contain", transform: { process } } as const;
    const source = new MediaStreamVideoTrackSource(track, config, { frameRate: isSampled ? frameRate || 30 : null });
    this.capture.addVideoTrack(source);
    this.sources.push(source);
    this.video = video;
  }

  private async addAudioTrack(track: MediaStreamAudioTrack): Promise<void> {
    const audio = new AudioEncoding(
      this.getAudioBitrate(),
      (frame) => {
        this.writeFrame("audioFrameCount", () => this.writer.writeAudio(frame));
        this.interleaver.recordAudio(frame.timestampMicroseconds);
      },
      (error) => this.handleError(error),
    );
    const process = (sample: AudioSample) => {
      audio.encodeSample(sample);
      return null;
    };
    const source = new MediaStreamAudioTrackSource(track, { codec: "aac", bitrate: 1, transform: { process } });
    this.capture.addAudioTrack(source);
    this.sources.push(source);
    await audio.start();
    this.audio = audio;
  }

  private addListeners(tracks: (MediaStreamTrack | undefined)[]): void {
    const { signal } = this.listeners;
    for (const source of this.sources) source.errorPromise.catch((error) => this.handleError(toError(error)));
    for (const track of tracks) track?.addEventListener("ended", () => this.handleError(new Error(`the ${track.kind} track has ended`)), { signal });
    addEventListener("online", () => this.publisher.getStatus().isConnected || this.publisher.notifyNetworkChange(), { signal });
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
      return this.handleError(toError(error));
    }
    const reserveBytes = Math.min(maxReserveBytes, this.publisher.maxBufferBytes / 2);
    if (this.pauseStartMs === undefined && !this.finishing && this.publisher.getStatus().freeBytes < reserveBytes) {
      this.pauseCapture(reserveBytes).catch((error) => this.handleError(toError(error)));
    }
  }

  /** A full buffer holds the oldest video, so it is the camera that waits. */
  private async pauseCapture(reserveBytes: number): Promise<void> {
    const startMs = performance.now();
    this.pauseStartMs = startMs;
    for (const source of this.sources) source.pause();
    this.options.onPauseChange?.(true);
    await this.publisher.waitForSpace((this.publisher.maxBufferBytes + reserveBytes) / 2);
    this.pausedMs += performance.now() - startMs;
    this.pauseStartMs = undefined;
    this.video?.markGap();
    for (const source of this.sources) source.resume();
    this.options.onPauseChange?.(false);
  }

  private handleError(error: Error): void {
    this.captureError ??= error;
    this.end().catch(() => {}); // done has the error.
  }

  private finishCapture(): Promise<void> {
    const finish = async () => {
      await this.starting.catch(() => {}); // start reports the error.
      this.listeners.abort();
      const steps = [
        () => this.capture.cancel(),
        () => this.video?.finish(),
        () => this.audio?.finish(),
        () => this.interleaver.recordAudio(Infinity),
        () => this.writer.flush(),
      ];
      for (const step of steps) {
        try {
          await step();
        } catch (error) {
          this.captureError ??= toError(error);
        }
      }
    };
    this.finishing ??= finish();
    return this.finishing;
  }
}
