// The counterpart of mpegts.Clock in Go. All times are in microseconds.

export type TrackKind = "video" | "audio";

/** The most that a decode time may be ahead of every track without being a jump. */
export const maxStep = 10_000_000;
/** Replaces maxStep for a single track, such as the video of an idle screen. */
export const maxPause = 60_000_000;
/** The longest step back that is no jump. */
export const maxJitter = 100_000;
/** The most by which B-frames without a decode time may precede a track's first frame. */
const maxReorder = 1_000_000;

interface TrackClock {
  /** The latest time on the timeline, its distance from the previous one, and what was added to its decode time. */
  time: number;
  step: number;
  shift: number;
  /** The highest time so far. A time below floor, which follows the previous peak, is a jump. */
  peak: number;
  floor: number;
}

/** Maps the decode times of both tracks to one timeline without jumps. */
export class MediaClock {
  private readonly tracks = new Map<TrackKind, TrackClock>();

  hasTrack(kind: TrackKind): boolean {
    return this.tracks.has(kind);
  }

  getLatestTime(): number {
    return Math.max(...Array.from(this.tracks.values(), (track) => track.time));
  }

  /** Returns the time on the timeline of a track's next decode time. */
  advance(kind: TrackKind, decodeTime: number): number {
    const track = this.tracks.get(kind);
    if (!track) {
      const latest = this.getLatestTime();
      const time = this.tracks.size === 0 ? decodeTime : this.findTime(decodeTime, latest - maxStep, latest, maxStep);
      this.tracks.set(kind, { time, step: 0, shift: time - decodeTime, peak: time, floor: time - maxReorder });
      return time;
    }
    const time = this.findTime(decodeTime, track.floor, track.time + Math.min(Math.max(track.step, 0), maxReorder), this.tracks.size === 1 ? maxPause : maxStep);
    track.floor = Math.max(track.floor, Math.min(time, track.time) - maxReorder);
    if (time > track.peak) Object.assign(track, { floor: track.peak - maxJitter, peak: time });
    Object.assign(track, { time, step: time - track.time, shift: time - decodeTime });
    return time;
  }

  /** Prefers no shift, or that of some track, so that tracks that jump together stay in sync. */
  private findTime(decodeTime: number, earliest: number, expected: number, maxLead: number): number {
    const latest = this.getLatestTime() + maxLead;
    const candidates = [decodeTime, ...Array.from(this.tracks.values(), (track) => decodeTime + track.shift)].filter((time) => time >= earliest && time <= latest);
    return candidates.sort((first, second) => Math.abs(first - expected) - Math.abs(second - expected))[0] ?? expected;
  }
}
