/** A smaller step of the calendar is an adjustment, and not a sleep. */
const minSleepMs = 1000;

let calendarOffsetMs = Date.now() - performance.now();
let sleepMs = 0;

/** Returns a positive, monotonic time that includes sleep, during which performance.now() stops on most systems. */
export function readClockMs(): number {
  const nowMs = performance.now();
  const stepMs = Date.now() - nowMs - calendarOffsetMs;
  calendarOffsetMs += stepMs;
  if (stepMs > minSleepMs) sleepMs += stepMs;
  return Math.floor(nowMs + sleepMs) + 1;
}
