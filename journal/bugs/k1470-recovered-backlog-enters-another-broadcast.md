# K1470: a recovered backlog replaced a live publisher, refilled a deleted stream, or delayed a live start

**Found by** a tester (a model). A restarted agent without an encoder replaced a live backup, and then ended the stream. After two kills and a deletion, 388 kB of old video were stored.
The backlog of a timed-out broadcast delayed new live-first input by 43 s.

**Cause.** An orphan without a session got an unconditional one, an orphan with a session resumed it at any age, and the run inherited the right to end the stream.

**Fix.** The publisher of an orphan first sends a `Hello` without a token, and the node's `Session` says whether the stream has ended or timed out, and when its latest session began.
An orphan without a session starts one only after the delivery of the orphan before it, and if no session has followed. Live-first input waits for 2 s. Everything else is exported.
The stream's status was no option, since a publishing token cannot read it. An age alone was none either, since the timeout is a setting. [K1477](k1477-backlog-enters-an-unchecked-broadcast.md) covers nodes of 0.4.

**Tests.** `TestBacklogsEnterOnlyTheirOwnOpenBroadcast`, `TestLiveFirstInputDoesNotWaitForASlowBacklog`, `TestBacklogWithoutASessionIsExported`, `TestRunWithoutInputDeliversTheBacklogAndEndsNothing`.
The last two replace tests of the old rules. `TestRandomCrashesStoreEveryByteOnce` now accepts a named file for a backlog without a session.

**Cost.** One round trip and a quorum read before a recovery. The backlog of a run that started offline and was killed needs `baton publish STREAM < FILE`.
