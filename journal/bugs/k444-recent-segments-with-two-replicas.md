# K444: `declare-lost` finished while recent segments had two copies

**Found by** an independent tester (a model). With one of three sites lost and its replacement just added, the command exited with 0 about 23 s before the last third copy existed.

**Cause.** A recent segment was taken for one with a lagging third copy if none of its replicas had a fault. One that lists only two has no such copy.

**Fix.** Only a segment that lists three replicas can be exempt from the count.

**Test.** `TestRecentSegmentWithTwoReplicasIsCounted`. **Cost:** none.
