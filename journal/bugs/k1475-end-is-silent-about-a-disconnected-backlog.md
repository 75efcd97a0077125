# K1475: `baton end` was silent about the backlog of a disconnected publisher

**Found by** a tester (a model), with a last report of 7 s.

**Cause.** The owner forgot the report with the connection, and was asked only while its segment was open.

**Fix.** Its node keeps the backlog of that session in memory for 10 minutes. A node that has restarted or is of 0.4 reports none, and no node knows what a publisher buffers during an outage.

**Test.** `TestEndSaysThatItCutOffTheBacklogOfADisconnectedPublisher`. **Cost:** the end of a disconnected stream asks its last owner, which takes up to 0.5 s.
