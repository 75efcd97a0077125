import os from "os"; // A bundler for browsers replaces it with an empty stub.

/** Some systems report their uptime in whole seconds. */
const minSleepMs = 2000;

const readSleepMs = () => (os.uptime ? os.uptime() * 1000 - performance.now() : 0);
const initialSleepMs = readSleepMs();
let calendarOffsetMs = Date.now() - performance.now();
let sleepMs = 0;

/**
 * Returns a positive, monotonic time. performance.now() stops during a sleep on most systems. The calendar then
 * steps, as it does when it is set, and only the uptime tells the two apart. A browser has none, and omits the sleep.
 */
export function readClockMs(): number {
  const nowMs = performance.now();
  const stepMs = Date.now() - nowMs - calendarOffsetMs;
  calendarOffsetMs += stepMs;
  const uptimeStepMs = stepMs > minSleepMs ? readSleepMs() - initialSleepMs - sleepMs : 0;
  if (uptimeStepMs > minSleepMs) sleepMs += uptimeStepMs;
  return Math.floor(nowMs + sleepMs) + 1;
}

/** Node.js never throttles the timer of 50 ms, so a longer gap between two reads means that the program has blocked. */
const maxRunningStepMs = "uptime" in os ? 200 : Infinity;
let runningReadMs = performance.now();
let runningMs = 0;

/** Returns the time for timeouts. It omits most of a block, after which the replies of a healthy node are still unread. */
export function readRunningMs(): number {
  const nowMs = performance.now();
  runningMs += Math.min(Math.max(nowMs - runningReadMs, 0), maxRunningStepMs);
  runningReadMs = nowMs;
  return runningMs;
}
