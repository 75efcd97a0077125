import type { EncodedVideoFrame } from "./frame_writer.js";

/** Video may be this far ahead of the audio, which covers the usual delay of an AAC encoder. */
const maxLeadMicroseconds = 200_000;
/** A longer absence of audio does not hold the video back any further. */
const maxWaitMicroseconds = 5_000_000;

/** Delays video while the audio encoder is behind, as at its start. HLS would add silence to a segment that has no audio yet. */
export class Interleaver {
  private readonly heldFrames: EncodedVideoFrame[] = [];
  private audioMicroseconds = -Infinity;

  constructor(private readonly writeVideo: (frame: EncodedVideoFrame) => void) {}

  addVideo(frame: EncodedVideoFrame): void {
    this.heldFrames.push(frame);
    this.releaseFrames(Math.max(this.audioMicroseconds + maxLeadMicroseconds, frame.timestampMicroseconds - maxWaitMicroseconds));
  }

  /** Follows the write of an audio frame. Infinity says that there is no further audio. */
  recordAudio(timestampMicroseconds: number): void {
    this.audioMicroseconds = timestampMicroseconds;
    this.releaseFrames(timestampMicroseconds + maxLeadMicroseconds);
  }

  private releaseFrames(endMicroseconds: number): void {
    while (this.heldFrames[0] && this.heldFrames[0].timestampMicroseconds <= endMicroseconds) this.writeVideo(this.heldFrames.shift()!);
  }
}
