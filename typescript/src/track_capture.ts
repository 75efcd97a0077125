import { type AudioSample, MediaStreamAudioTrackSource, MediaStreamVideoTrackSource, Mp4OutputFormat, NullTarget, Output, type VideoSample } from "mediabunny";
import { AudioReader } from "./audio_reader.js";
import { toError } from "./error.js";

interface Source {
  errorPromise: Promise<unknown>;
  starting?: Promise<void>;
  cancel(): Promise<void>;
}
/** Starts a source whose samples go to process, with the time for which the source has held them. */
type OpenSource<Sample> = (process: (sample: Sample, waitSeconds?: number) => null) => Source;

export interface CaptureHandler<Sample> {
  /** Returns the time on the clock of all tracks. */
  readClockSeconds(): number;
  /** Returns the sum of the earlier pauses, which every track omits from its timestamps, or undefined during a pause. */
  getOmittedSeconds(): number | undefined;
  handleSample(sample: Sample): void;
  /** The track delivers no further sample. */
  handleError(error: Error): void;
}

/** Reads one track, and puts its samples on the clock of all tracks. */
export class TrackCapture<Sample extends VideoSample | AudioSample> {
  private source?: Source;
  /** These belong to the last sample that the handler got. */
  private last = { seconds: -Infinity, omittedSeconds: 0 };
  private readonly listeners = new AbortController();

  constructor(
    private readonly track: MediaStreamTrack,
    private readonly openSource: OpenSource<Sample>,
    private readonly handler: CaptureHandler<Sample>,
  ) {
    track.addEventListener("ended", () => handler.handleError(new Error(`the ${track.kind} track has ended`)), { signal: this.listeners.signal });
  }

  /** A source fails when the format of its audio changes, so one that has delivered a sample is replaced. */
  async start(): Promise<void> {
    if (this.listeners.signal.aborted) return;
    let offsetSeconds: number | undefined;
    const source = this.openSource((sample, waitSeconds = 0) => {
      if (this.listeners.signal.aborted) return null;
      offsetSeconds ??= this.handler.readClockSeconds() - waitSeconds - sample.timestamp;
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
    this.source = source;
    source.errorPromise
      .catch(async (error) => {
        if (offsetSeconds === undefined || this.track.readyState === "ended") throw error;
        await source.cancel();
        await this.start();
      })
      .catch((error) => this.handler.handleError(toError(error)));
    await source.starting;
  }

  async stop(): Promise<void> {
    this.listeners.abort();
    await this.source?.cancel();
  }
}

/** Mediabunny can read a track in every browser. Its output gets no sample. */
function startOutput(source: MediaStreamVideoTrackSource | MediaStreamAudioTrackSource): Source {
  const output = new Output({ format: new Mp4OutputFormat({ fastStart: false }), target: new NullTarget() });
  if (source instanceof MediaStreamVideoTrackSource) output.addVideoTrack(source);
  else output.addAudioTrack(source);
  return { errorPromise: source.errorPromise, starting: output.start(), cancel: () => output.cancel() };
}

export function captureVideo(track: MediaStreamVideoTrack, frameRate: number, handler: CaptureHandler<VideoSample>): TrackCapture<VideoSample> {
  // A screen or a canvas has frames only when it changes, so it is sampled. So is a track that the browser cannot read directly.
  const isSampled = track.getSettings().displaySurface !== undefined || "canvas" in track || !("MediaStreamTrackProcessor" in globalThis);
  const openSource: OpenSource<VideoSample> = (process) => {
    const config = { codec: "avc", bitrate: 1, sizeChangeBehavior: "contain", transform: { process } } as const;
    return startOutput(new MediaStreamVideoTrackSource(track, config, { frameRate: isSampled ? frameRate : null, timestampBase: "zero" }));
  };
  return new TrackCapture(track, openSource, handler);
}

export function captureAudio(track: MediaStreamAudioTrack, handler: CaptureHandler<AudioSample>): TrackCapture<AudioSample> {
  const openSource: OpenSource<AudioSample> = (process) =>
    "MediaStreamTrackProcessor" in globalThis
      ? new AudioReader(track, process)
      : startOutput(new MediaStreamAudioTrackSource(track, { codec: "aac", bitrate: 1, transform: { process } }, { timestampBase: "zero" }));
  return new TrackCapture(track, openSource, handler);
}
