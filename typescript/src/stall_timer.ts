const tickMs = 1000;
export const stallTickCount = 10;

/** Detects an encoder that has input and returns nothing. It counts ticks, so that a pause of the whole page is no stall. */
export class StallTimer {
  maxTickCount = stallTickCount;
  private tickCount = 0;
  private readonly timer: ReturnType<typeof setInterval>;

  constructor(hasInput: () => boolean, handleStall: () => void) {
    this.timer = setInterval(() => {
      this.tickCount = hasInput() ? this.tickCount + 1 : 0;
      if (this.tickCount < this.maxTickCount) return;
      this.tickCount = 0;
      handleStall();
    }, tickMs);
  }

  recordOutput(): void {
    this.tickCount = 0;
  }

  stop(): void {
    clearInterval(this.timer);
  }
}
