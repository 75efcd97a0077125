# K900: a short session with a backlog was taken for an upload

**Found by** an independent tester (a model): 9 violations in 3 of 5 promisecheck scenarios. A live session without reports that was shorter
than its initial backlog dated the whole next session up to 2 s late. No release does that.

**Cause.** A fix of [K540](k540-released-clients-overlap.md) let a session that arrived at over twice real time delay its successor.
Every live source with a backlog begins like that.

**Fix.** That rule and its mutant are removed, so K540 is open again. No other ratio is sound, because a backlog and an upload can have the same arrivals.
39bfb1f promised a session's true start, and did not promise that sessions never overlap.

**Test.** `TestUnreportedBacklogDoesNotDelayTheNextSession`, now also with a short session. **Cost:** K540.
