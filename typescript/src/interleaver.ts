import type { EncodedVideoFrame } from "./frame_writer.js";

/** Video may be this far ahead of the audio, which covers the usual delay of an AAC encoder. */
const maxLeadMicroseconds = 200_000;
/** A slower audio encoder does not hold the video back any further. */
const maxWaitMicroseconds = 5_000_000;

/**
 * Delays video while the audio encoder is behind its input, as at its start. HLS would add silence to a segment
 * that has no audio yet. An audio track that delivers no samples delays nothing.
 */
export class Interleaver {
  private readonly heldFrames: EncodedVideoFrame[] = [];
  private audioMicroseconds = -Infinity;

  constructor(
    private readonly writeVideo: (frame: EncodedVideoFrame) => void,
    private readonly getAudioDelayMicroseconds: () => number,
  ) {}

  addVideo(frame: EncodedVideoFrame): void {
    this.heldFrames.push(frame);
    this.releaseFrames(frame.timestampMicroseconds - maxWaitMicroseconds);
  }

  /** Follows the write of an audio frame. Infinity says that there is no further audio. */
  recordAudio(timestampMicroseconds: number): void {
    this.audioMicroseconds = timestampMicroseconds;
    this.releaseFrames(-Infinity);
  }

  private releaseFrames(overdueMicroseconds: number): void {
    const isAudioBehind = this.getAudioDelayMicroseconds() > maxLeadMicroseconds;
    const endMicroseconds = isAudioBehind ? Math.max(this.audioMicroseconds + maxLeadMicroseconds, overdueMicroseconds) : Infinity;
    while (this.heldFrames[0] && this.heldFrames[0].timestampMicroseconds <= endMicroseconds) this.writeVideo(this.heldFrames.shift()!);
  }
}
