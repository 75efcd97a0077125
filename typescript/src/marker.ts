// The counterpart of internal/media/timeline.go, which has the reasons for each rule. TestTypeScriptMarksEqualThoseOfGo
// compares the two. All times are in microseconds.

import { maxJitter, maxPause, maxStep, MediaClock, type TrackKind } from "./media_clock.js";
import type { ChunkOptions } from "./protocol.js";

const minMarkInterval = 750_000;
const maxUsualKeyframeInterval = 10_500_000;
const maxSegmentDuration = 60_000_000;
const splitInterval = 4_000_000;
const minGap = 1_000_000;
const minPause = 1_000_000;
const minSplitPause = 2_000_000;
const pauseFillerDuration = 25_000;
/** The most that HLS repeats in each segment of a pause. */
const maxRepeatedBytes = 4 << 20;
const maxRepeatedPictures = 600;

type Flags = Omit<ChunkOptions, "timestampMicroseconds">;

export interface Picture {
  decodeTime: number;
  isKeyframe: boolean;
  isIdr: boolean;
  /** The picture's SPS, or "". */
  sequenceParameters: string;
  byteCount: number;
}

/** The frames from one discontinuity to the next. */
class Timeline {
  readonly clock = new MediaClock();
  /** The timestamp of the last chunk. */
  time = 0;
  /** The time of the main track's last frame, and the step to it. */
  mainTime = 0;
  mainStep = 0;
  /** The time of the first audio frame after that frame. */
  pauseTime?: number;
  audioShift = 0;
  audioFormat?: number;
  segmentCount = 0;
  segmentTime = 0;
  /** Set from the first video keyframe. Until then, audio frames start the segments. */
  hasKeyframe = false;
  /** isSplit is set if the segment has no keyframe at its start, and isAfterPause if a pause of the video is the cause. */
  isSplit = false;
  isAfterPause = false;
  /** The frames of the main track since the last chunk with isKeyframe. */
  group = { byteCount: 0, pictureCount: 0, startsWithIdr: false };
  /** Makes the next keyframe a discontinuity. */
  isEnding = false;
}

/** Chooses the timestamps and flags of frames. The first video frame must be a keyframe. */
export class Marker {
  private timeline = new Timeline();
  private sequenceParameters = "";

  endTimeline(): void {
    this.timeline.isEnding = this.timeline.segmentCount > 0;
  }

  markVideo({ decodeTime, isKeyframe, isIdr, sequenceParameters, byteCount }: Picture): ChunkOptions {
    if (sequenceParameters && this.sequenceParameters && sequenceParameters !== this.sequenceParameters) this.endTimeline();
    this.sequenceParameters = sequenceParameters || this.sequenceParameters;
    const flags = this.addMainFrame("video", decodeTime, isKeyframe);
    this.extendGroup(isIdr, byteCount);
    return { ...flags, timestampMicroseconds: this.timeline.time };
  }

  /** data is an ADTS frame. Audio is the main track until the program has video. */
  markAudio(decodeTime: number, data: Uint8Array, hasVideo: boolean): ChunkOptions {
    const formatFlags = this.setAudioFormat(((data[2]! & ~0x02) << 8) | (data[3]! & 0xc0));
    const flags = hasVideo ? this.addAudioFrame(decodeTime) : this.addMainFrame("audio", decodeTime, true);
    if (!hasVideo) this.extendGroup(false, data.length);
    return { ...formatFlags, ...flags, timestampMicroseconds: this.timeline.time };
  }

  private extendGroup(isIdr: boolean, byteCount: number): void {
    const { group } = this.timeline;
    group.byteCount += byteCount;
    if (++group.pictureCount === 1) group.startsWithIdr = isIdr;
  }

  /** The high 6 bits of format are the profile and the sample rate, whose change cannot wait for a keyframe. */
  private setAudioFormat(format: number): Flags {
    const { timeline } = this;
    const previous = timeline.audioFormat ?? format;
    timeline.audioFormat = format;
    if (timeline.hasKeyframe && previous >> 10 !== format >> 10) return { ...this.splitSegment(false), isDiscontinuity: true };
    if (previous !== format) this.endTimeline();
    return {};
  }

  /** Ends the timeline if a track starts after its first segment. */
  private advanceClock(kind: TrackKind, decodeTime: number): number {
    const { clock, segmentCount } = this.timeline;
    if (!clock.hasTrack(kind) && segmentCount > 1) this.endTimeline();
    return clock.advance(kind, decodeTime);
  }

  /** Returns true if a keyframe at decodeTime would not continue the timeline. */
  private advanceMainTrack(kind: TrackKind, decodeTime: number): boolean {
    const { timeline } = this;
    const [isFirst, latest] = [!timeline.clock.hasTrack(kind), timeline.clock.getLatestTime()];
    const time = this.advanceClock(kind, decodeTime);
    const step = isFirst ? maxPause : time - timeline.mainTime;
    const isJump = time !== decodeTime || step < -maxJitter || (!isFirst && time - latest > Math.max(timeline.mainStep, 0) + minGap);
    Object.assign(timeline, { time, mainTime: time, mainStep: step, pauseTime: undefined });
    return isJump;
  }

  private addMainFrame(kind: TrackKind, decodeTime: number, isKeyframe: boolean): Flags {
    const { timeline } = this;
    const previousTime = timeline.time;
    const isJump = this.advanceMainTrack(kind, decodeTime);
    // An encoder may hold frames until the end of a pause. They precede the current segment, and start none.
    const isHeld = timeline.isAfterPause && timeline.time < timeline.segmentTime + pauseFillerDuration;
    if (isHeld) timeline.time = previousTime;
    if (!isKeyframe) return this.continueSegment(false);
    if (kind === "video" && !timeline.hasKeyframe && timeline.segmentCount > 0) {
      timeline.hasKeyframe = true; // The segment that audio started gets the keyframe.
      return {};
    }
    if (timeline.segmentCount > 0 && !isJump && !timeline.isEnding) return isHeld ? {} : this.startSegment(minMarkInterval);
    this.timeline = Object.assign(new Timeline(), { hasKeyframe: kind === "video" });
    this.advanceMainTrack(kind, isJump ? decodeTime : timeline.time);
    return { ...this.startSegment(0), isDiscontinuity: true };
  }

  /** Audio advances the timestamp only before the first keyframe, and while the video pauses. */
  private addAudioFrame(decodeTime: number): Flags {
    const { timeline } = this;
    const isFirst = !timeline.clock.hasTrack("audio");
    const time = this.advanceClock("audio", decodeTime);
    if (isFirst) timeline.audioShift = time - decodeTime;
    else if (time - decodeTime !== timeline.audioShift) this.endTimeline();
    if (isFirst && timeline.hasKeyframe && timeline.time - timeline.segmentTime > maxStep) this.endTimeline();
    timeline.pauseTime ??= time;
    if (timeline.hasKeyframe && time - timeline.pauseTime < minPause) return {};
    timeline.time = time;
    if (!timeline.hasKeyframe) return { isDiscontinuity: timeline.segmentCount === 0, ...this.startSegment(maxUsualKeyframeInterval) };
    const { startsWithIdr, byteCount, pictureCount } = timeline.group;
    const isRepeatable = startsWithIdr && byteCount <= maxRepeatedBytes && pictureCount <= maxRepeatedPictures;
    return this.continueSegment(isRepeatable && time - timeline.pauseTime >= minSplitPause && time - timeline.mainTime >= minPause);
  }

  /** Starts a segment, unless the current one is shorter than minDuration. */
  private startSegment(minDuration: number): Flags {
    const { timeline } = this;
    if (timeline.segmentCount > 0 && !timeline.isSplit && timeline.time - timeline.segmentTime < minDuration) return {};
    timeline.segmentCount++;
    Object.assign(timeline, { segmentTime: timeline.time, isSplit: false, isAfterPause: false, group: { byteCount: 0, pictureCount: 0, startsWithIdr: false } });
    return { isKeyframe: true };
  }

  /** Returns the flags of a frame at which no decoder can start. */
  private continueSegment(isVideoPaused: boolean): Flags {
    const { time, segmentTime, isSplit, isAfterPause } = this.timeline;
    const isDue = isVideoPaused || (isSplit && !isAfterPause) || time - segmentTime >= maxSegmentDuration;
    return isDue && time - segmentTime >= splitInterval ? this.splitSegment(isVideoPaused) : {};
  }

  private splitSegment(isAfterPause: boolean): Flags {
    const { timeline } = this;
    timeline.segmentCount++;
    Object.assign(timeline, { segmentTime: timeline.time, isSplit: true, isAfterPause });
    return { isSplit: true };
  }
}
