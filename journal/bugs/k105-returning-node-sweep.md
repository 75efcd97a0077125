# K105: a returning node kept deleted segments

Found by an independent tester (a model).

**Symptom.** 83 s after a partition of 30 s, a node still had 5 of 16 deleted streams.

**Cause.** Hints go only to reachable nodes, and a sweep started only at a start or after an hour.

**Fix.** A node starts a sweep when a peer returns, or when it wakes from a pause. Acknowledged hints would need durable queues
for absent nodes.

**Tests.** `TestNodeThatMissedADeletionFreesItsCopiesWithoutARestart`.

**Cost.** More sweeps, each at 10 segments per second.
