# K290: a takeover waited for a backlog that did not exist (partly fixed)

**Found by** an independent tester (a model), as a regression of K73's fix. An RTMP encoder stalled for 10 s, dropped those
frames, and was live again. An SRT encoder then could not replace it within libsrt's connect timeout of 3 s.

**Cause.** The backlog is estimated as wall time minus media time. The estimate ignored the step of a discontinuity, so it
kept the dropped frames, and decayed by only 1% of the wall time.

**Fix.** A step forward that the estimated backlog explains counts as media time. Any other jump is still ignored.

**Still open:** an encoder that runs slower than real time looks like one on a slow link. After 25 s at 0.7 times real time,
a takeover took 11.6 s instead of 1.3 s. Its own video is stored meanwhile. Treating a wait between two messages as proof of
an empty socket was rejected without a trial: packets in a network queue often end at a message too, and an estimate that is
too low loses input. Undoing K73's fix would lose input as well.

**Test.** `TestOnlyAGapThatTheDelayExplainsReducesTheBacklog`. **Cost:** none.

`e2e/knownissues/testdata/clients/k290_takeover_waits_for_slow_encoder.py` shows what remains.
