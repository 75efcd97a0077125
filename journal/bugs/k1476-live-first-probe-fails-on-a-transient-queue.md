# K1476: live first stalled the ordered stream for up to 39 s if the route was longer after an outage

**Found by** a tester (a model): 5 of 12 streams, with a round trip of 50 ms before the outage and 600 ms after it.

**Cause.** The [probe](k1464-live-first-starves-on-long-routes.md) for a longer route decided on one sample. A trace showed it falling into the slow start of the new connection; 20 ms of jitter do the same. The next probe came 8 s later.

**Fix.** A probe continues for up to 3 s, until a sample is near its minimum. The longest pause in 24 streams was then 3.9 s; 8 streams just before had up to 10.5 s.

**Test.** `TestProbeOutlastsATransientQueue`. **Cost:** while the input is faster than the link, the backlog is held for 3 s per probe.
