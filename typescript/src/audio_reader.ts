import { AudioSample } from "mediabunny";

/** Chromium delivers blocks of 10 ms, and by default drops those that wait for over 100 ms. */
const maxBufferSize = 1000;
/** Each read takes a task, so a single one would get only one block per animation frame of a busy page. */
const pendingReadCount = 256;

declare const MediaStreamTrackProcessor: new (init: { track: MediaStreamTrack; maxBufferSize: number }) => { readable: ReadableStream<AudioData> };

/** Reads every block of a track, even while the page's thread is busy for seconds. */
export class AudioReader {
  readonly errorPromise: Promise<unknown>;
  private readonly reader: ReadableStreamDefaultReader<AudioData>;
  private hasStarted = false;
  /** The latest block before the start. */
  private first?: { sample: AudioSample; readAtMs: number };

  /** process also gets the time for which the first sample has waited here. */
  constructor(
    track: MediaStreamTrack,
    private readonly process: (sample: AudioSample, waitSeconds?: number) => void,
  ) {
    this.reader = new MediaStreamTrackProcessor({ track, maxBufferSize }).readable.getReader();
    this.errorPromise = Promise.all(Array.from({ length: pendingReadCount }, () => this.readBlocks()));
  }

  private async readBlocks(): Promise<void> {
    for (let result; !(result = await this.reader.read()).done; ) {
      const sample = new AudioSample(result.value);
      if (this.hasStarted) {
        this.process(sample);
        sample.close();
        continue;
      }
      // The first sample sets the track's clock, so it must be the newest of those that a long task has held back.
      if (this.first) this.first.sample.close();
      else setTimeout(() => this.processFirstSample());
      this.first = { sample, readAtMs: performance.now() };
    }
  }

  private processFirstSample(): void {
    const { sample, readAtMs } = this.first!;
    this.hasStarted = true;
    this.process(sample, (performance.now() - readAtMs) / 1000);
    sample.close();
  }

  cancel(): Promise<void> {
    return this.reader.cancel();
  }
}
