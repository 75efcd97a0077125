// A port of internal/core/bitrate, which explains the method and the constants. Times are in milliseconds.

const minBitsPerSecond = 200_000;
const [minSampleMs, sampleCount, minLateSampleCount] = [250, 12, 4];
const [lateDelayMs, timelyDelayMs] = [500, 200];
const [baseDelayPeriodMs, maxBaseDelayMs] = [30_000, 1200];
const [utilization, minUtilization, drainSeconds] = [0.85, 0.25, 5];
const [holdMs, growthPerSecond, maxHeadroom] = [5000, 0.03, 2];

interface Sample {
  byteCount: number;
  durationMs: number;
  /** The least delay of the sample's acks. */
  delayMs: number;
}

export class BitrateAdvisor {
  /** The latest is first. The first lateSampleCount are late. */
  private samples: Sample[] = [];
  private lateSampleCount = 0;
  private lateAtMs = 0;
  /** In bits per second, and 0 while no limit is known. */
  private capacity = 0;
  private open?: { startMs: number; byteCount: number; delayMs: number };
  private period = { startMs: 0, delayMs: 0, previousDelayMs: 0 };

  /** Takes an ack of byteCount more bytes, the oldest of which was written delayMs before nowMs. */
  recordAck(nowMs: number, byteCount: number, delayMs: number): void {
    if (!this.open) {
      this.open = { startMs: nowMs, byteCount: 0, delayMs: Infinity };
      this.period = { startMs: nowMs, delayMs, previousDelayMs: delayMs };
      return;
    }
    if (nowMs - this.period.startMs >= baseDelayPeriodMs) this.period = { startMs: nowMs, delayMs, previousDelayMs: this.period.delayMs };
    this.period.delayMs = Math.min(this.period.delayMs, delayMs);
    this.open.delayMs = Math.min(this.open.delayMs, delayMs);
    this.open.byteCount += byteCount;
    if (nowMs - this.open.startMs >= minSampleMs) {
      this.addSample(nowMs, { byteCount: this.open.byteCount, durationMs: nowMs - this.open.startMs, delayMs: this.open.delayMs });
      this.open = { startMs: nowMs, byteCount: 0, delayMs: Infinity };
    }
  }

  /** Returns the bits per second to write, or 0 if no limit is known. */
  recommendBitrate(backlogBytes: number, backlogMs: number): number {
    const queueMs = backlogMs - this.getBaseDelayMs();
    const capacity = this.capacity || (queueMs > 2 * lateDelayMs ? measureRate(this.samples) : 0);
    if (capacity === 0) return 0;
    const queuedBits = queueMs > timelyDelayMs ? (8 * backlogBytes * (queueMs - timelyDelayMs)) / backlogMs : 0;
    return Math.floor(Math.max(utilization * capacity - queuedBits / drainSeconds, minUtilization * capacity, minBitsPerSecond));
  }

  private addSample(nowMs: number, sample: Sample): void {
    this.samples = [sample, ...this.samples].slice(0, sampleCount);
    const queueMs = sample.delayMs - this.getBaseDelayMs();
    if (queueMs > lateDelayMs || (this.lateSampleCount > 0 && queueMs > timelyDelayMs)) {
      this.lateSampleCount = Math.min(this.lateSampleCount + 1, sampleCount);
      this.lateAtMs = nowMs;
      if (this.lateSampleCount >= minLateSampleCount) this.measureCapacity(this.samples.slice(0, this.lateSampleCount));
      return;
    }
    this.lateSampleCount = 0;
    if (nowMs - this.lateAtMs > holdMs) {
      this.capacity *= 1 + growthPerSecond * Math.min(sample.durationMs / 1000, 1);
      if (this.capacity > maxHeadroom * Math.max(measureRate(this.samples), minBitsPerSecond)) this.capacity = 0;
    }
  }

  private measureCapacity(late: Sample[]): void {
    const rate = measureRate(late);
    const isQueueing = late[0]!.delayMs > Math.min(late.at(-1)!.delayMs, maxBaseDelayMs) + timelyDelayMs;
    if (this.capacity === 0 || rate > this.capacity || isQueueing) this.capacity = rate;
  }

  private getBaseDelayMs(): number {
    return Math.min(this.period.delayMs, this.period.previousDelayMs, maxBaseDelayMs);
  }
}

/** Omits the longest sample, which may span an outage or a handoff. */
function measureRate(samples: Sample[]): number {
  const others = samples.toSorted((first, second) => second.durationMs - first.durationMs).slice(1);
  const addUp = (field: keyof Sample) => others.reduce((sum, sample) => sum + sample[field], 0);
  return others.length === 0 ? 0 : (8000 * addUp("byteCount")) / addUp("durationMs");
}
