# K402: the end of a timed-out broadcast changed with the next one

**Found by** an independent tester (a model), as a regression of K34 and K75. A `raw` continuation got an empty, truncated 200 for ever, in place of `conflict`.
A broadcast that `baton end` had made final became `incomplete` again.

**Cause.** Both answers came from the flags of the current record, which the next session clears.

**Fix.** A read looks up an earlier broadcast before its reply begins. The history notes the last timed-out broadcast that was then ended. Clearing
its own flag was rejected, because a log entry must not change. An older such broadcast therefore reads `incomplete` again, as it did for its live followers.

**Tests.** `TestFollowerOfATimedOutBroadcastGetsAnError`, `TestEndAfterATimeoutStaysFinal`. **Cost.** One optional field of the history.
