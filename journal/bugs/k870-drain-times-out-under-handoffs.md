# K870: SIGTERM took all of `drain_timeout` during handoffs

**Found by** an independent tester (a model), and reproduced by a tester of fixes. In three sites whose streams moved between the two other nodes, the drain took 15 s
and then stopped a replica of open segments. The second release does the same.

**Cause.** A tail copy prefers a suspect third replica to none, and a draining node counts as suspect. Each such takeover gave it another open segment.

**Fix.** A draining node is chosen only for the write quorum. The same drain takes under 2 s.

**Test.** `TestTailCopyUsesADrainingNodeOnlyForItsWriteQuorum`.

**Cost.** If one of the two other replicas has just failed, the tail copy needs a retry. In the simulator, with round trips of 120 ms, that resume takes 1.2 to 1.5 s instead of under 0.5 s.
