# K1657: a blocked live log blocked its stream's requests

**Found by** a tester (a model) that read 0.4. With one replica of a live log dead and another rebooted, a new session, an end, a deletion and a key reset were refused, although the stream's own log was healthy.
A publisher with a leaked key continued meanwhile.

**Cause.** The fence of a live log (V2) was a whole takeover, which also recovers the end, and that needs authoritative replies (S4).

**Fix.** Stopping commits needs less: any reply shows that its sender takes no append, since a restart fences too (S1). After 300 ms with too few unfenced replicas for a write quorum, the fence
proposes a record that refuses the old owner and leaves the segment open. A later recovery seals it. The stream lists the log as having a remainder, since its end is unknown.

**Tests.** The model `V-blocked`, `TestBlockedLiveLogBlocksNoReplacement` and `TestLiveLogThatCanStillCommitBlocksAnEnd`. The oracle required a sealed log after a replacement; for an open one it now requires
that nothing commits beyond its longest copy at that time. 11 of 5,000 live-first seeds took this path. It was not run on real processes.

**Cost.** Such a log is listed although it may have no remainder. **Limit.** If two of three replicas are silent, they may still commit, so the requests are refused.
