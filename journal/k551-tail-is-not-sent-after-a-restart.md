# K551: a tail is not sent to a replica that has just restarted (open)

Found by the simulator, in 1 of 1,500 random seeds: 713196686980 at 04933d9.

**Symptom.** One site crashes, and a node of another restarts at the same moment. A `Hello` on the owner, 0.3 s later, gets no
reply within 2 s. No acked byte is lost.

**Trace.** Both attempts of the takeover win their epoch. They send the restarted node only empty appends, so the tail never reaches
two replicas (S4). The cause is not established. The link's budget may still count bytes that were in flight to the earlier boot.

No fix was tried, and it was not shown on real processes.

**Test.** `TestKnownIssueTailIsNotSentToARestartedReplica`.
