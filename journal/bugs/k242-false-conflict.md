# K242: the epoch of an empty session caused a false conflict

**Found by** an independent tester (a model) during an upgrade, and by an end-to-end test with slow syncs. Both are regressions of [K56](k56-later-broadcast.md).

**Cause.** A 39bfb1f node takes that epoch for an earlier session's. A direct encoder's session is empty until its input commits, although its broadcast has begun.

**Fix.** `/epoch` returns the session's own epoch in both cases.

**Test.** `TestEpochCoversADirectEncoderWhoseInputIsNotCommitted`. **Cost.** During an upgrade, a request still applies to the first broadcast of a publisher that was connected.
