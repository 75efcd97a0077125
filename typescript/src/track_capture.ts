import { type AudioSample, MediaStreamAudioTrackSource, MediaStreamVideoTrackSource, Mp4OutputFormat, NullTarget, Output, type VideoSample } from "mediabunny";
import { toError } from "./error.js";

type Source = MediaStreamVideoTrackSource | MediaStreamAudioTrackSource;
/** Adds a source to output. Its timestamps start at 0, and its samples go to process. */
type AddSource<Sample> = (output: Output, process: (sample: Sample) => null) => Source;

export interface CaptureHandler<Sample> {
  /** Returns the time on the clock of all tracks. */
  readClockSeconds(): number;
  /** Returns the sum of the earlier pauses, which every track omits from its timestamps, or undefined during a pause. */
  getOmittedSeconds(): number | undefined;
  handleSample(sample: Sample): void;
  /** The track delivers no further sample. */
  handleError(error: Error): void;
}

/** Reads one track with Mediabunny, which can do that in every browser. Its output gets no sample. */
export class TrackCapture<Sample extends VideoSample | AudioSample> {
  private output?: Output;
  /** These belong to the last sample that the handler got. */
  private last = { seconds: -Infinity, omittedSeconds: 0 };
  private readonly listeners = new AbortController();

  constructor(
    private readonly track: MediaStreamTrack,
    private readonly addSource: AddSource<Sample>,
    private readonly handler: CaptureHandler<Sample>,
  ) {
    track.addEventListener("ended", () => handler.handleError(new Error(`the ${track.kind} track has ended`)), { signal: this.listeners.signal });
  }

  /** A source fails when the format of its audio changes, so one that has delivered a sample is replaced. */
  async start(): Promise<void> {
    if (this.listeners.signal.aborted) return;
    let offsetSeconds: number | undefined;
    const output = (this.output = new Output({ format: new Mp4OutputFormat({ fastStart: false }), target: new NullTarget() }));
    const source = this.addSource(output, (sample) => {
      if (this.listeners.signal.aborted) return null;
      offsetSeconds ??= this.handler.readClockSeconds() - sample.timestamp;
      const omittedSeconds = this.handler.getOmittedSeconds();
      if (omittedSeconds === undefined) return null;
      const seconds = sample.timestamp + offsetSeconds - omittedSeconds;
      if (omittedSeconds !== this.last.omittedSeconds && seconds <= this.last.seconds) return null; // It was captured during the pause.
      this.last = { seconds, omittedSeconds };
      sample.setTimestamp(seconds);
      try {
        this.handler.handleSample(sample);
      } catch (error) {
        this.handler.handleError(toError(error));
      }
      return null;
    });
    source.errorPromise
      .catch(async (error) => {
        if (offsetSeconds === undefined || this.track.readyState === "ended") throw error;
        await output.cancel();
        await this.start();
      })
      .catch((error) => this.handler.handleError(toError(error)));
    await output.start();
  }

  async stop(): Promise<void> {
    this.listeners.abort();
    await this.output?.cancel();
  }
}

export function captureVideo(track: MediaStreamVideoTrack, frameRate: number, handler: CaptureHandler<VideoSample>): TrackCapture<VideoSample> {
  // A screen or a canvas has frames only when it changes, so it is sampled. So is a track that the browser cannot read directly.
  const isSampled = track.getSettings().displaySurface !== undefined || "canvas" in track || !("MediaStreamTrackProcessor" in globalThis);
  const addSource: AddSource<VideoSample> = (output, process) => {
    const config = { codec: "avc", bitrate: 1, sizeChangeBehavior: "contain", transform: { process } } as const;
    const source = new MediaStreamVideoTrackSource(track, config, { frameRate: isSampled ? frameRate : null, timestampBase: "zero" });
    output.addVideoTrack(source);
    return source;
  };
  return new TrackCapture(track, addSource, handler);
}

export function captureAudio(track: MediaStreamAudioTrack, handler: CaptureHandler<AudioSample>): TrackCapture<AudioSample> {
  const addSource: AddSource<AudioSample> = (output, process) => {
    const source = new MediaStreamAudioTrackSource(track, { codec: "aac", bitrate: 1, transform: { process } }, { timestampBase: "zero" });
    output.addAudioTrack(source);
    return source;
  };
  return new TrackCapture(track, addSource, handler);
}
