# K1504: a TypeScript publisher dated chunks wrongly

**Found by** a tester (a model). A step of the calendar by 1 h made a backlog 1 h early. A `Hello` that was delayed by 8 s made it 8 s late.

**Cause.** Every forward step counted as a sleep, and no `Report` preceded the backlog.

**Fix.** A step counts only as far as `os.uptime()` confirms it. A `Report` follows each `Resume`.

**Tests.** "a step of the calendar does not age the backlog" and "a Report precedes the backlog" in `publisher.test.ts`.

**Cost.** A browser has no uptime, so its backlog from before a sleep is dated late where `performance.now()` stops.
