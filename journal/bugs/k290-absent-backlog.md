# K290: a takeover waited for a backlog that did not exist

**Found by** an independent tester (a model), as a regression of K73's fix. An RTMP encoder stalled for 10 s, dropped those
frames, and was live again. An SRT encoder then could not replace it within libsrt's connect timeout of 3 s.

**Cause.** The backlog is estimated as wall time minus media time. The estimate ignored the step of a discontinuity, so it
kept the dropped frames, and decayed by only 1% of the wall time.

**Fix.** A step forward that the estimated backlog explains counts as media time. Any other jump is still ignored.

**A second cause.** An encoder that runs slower than real time looks like one on a slow link. After 25 s at 0.7 times real time,
a takeover took 11.6 s instead of 1.3 s.

**Its fix.** Each probe says whether the connection waits between two messages. A backlog arrives in full packets, which rarely end there.
If 60% of the probes do, an SRT caller ignores the estimate. A TLS record hides a partial message, so RTMPS never reports that state.

An RTMP connection and an end still wait, as [K50](k50-slow-direct-takeover.md) describes. A proxy that ends TLS, or queues whole messages,
makes a real backlog look idle. They may follow the same encoder's close, where that error would bring K73 back, and they do not time out.

**Tests.** `TestOnlyAGapThatTheDelayExplainsReducesTheBacklog`, `TestSRTCallerWaitsForABusyLinkButNotForASlowEncoder`,
`TestSRTEncoderReplacesAnEncoderThatIsSlowerThanRealTime`.

**Cost.** Behind such a proxy, an SRT caller fences the undelivered backlog of a closed RTMP encoder, as in 39bfb1f. The probe reply has one
more optional field.
