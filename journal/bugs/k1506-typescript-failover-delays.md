# K1506: a TypeScript publisher reconnected late, or kept Node.js running

**Found by** a tester (a model). A hidden tab left a silent node after 21 to 39 s. Firefox resumed up to 27 s after an outage. Node.js 24 did not exit after a failover.

**Cause.** Timeouts counted ticks, which a hidden tab gets once per second. Firefox delays each WebSocket after a failed one. Node.js's own WebSocket has no `terminate`.

**Fix.** Timeouts use elapsed time, and writes and frames run the timers too: 0.4 s. After a failed dial a browser first probes `/healthz`: 0.3 s. Node.js always uses `ws`.

**Tests.** "writes drive a failover while timers are throttled" and "it prefers ws" in the package's tests; `TestBrowserPausesItsCameraAtAFullBuffer` expects a probe during its outage. Firefox and Node.js 24 were run by hand.

**Cost.** One more request per server, and per dial after a failed one. A server that a page has never reached is not probed, so a start during an outage can still wait for Firefox's delay.
