# K6: nothing scrubbed an open segment

Found by the simulator (seed 154676299372), and shown on real nodes by an independent tester (a model).

**Symptom.** 60 s after a bit flip in one of two copies the count was 0. The loss of the other disk then lost 100,000 acked bytes.

**Cause.** The scrubber visited only sealed segments, and repair cannot change an open one.

**Fix.** A second scrubber reads the synced part of each open copy, with 10 s between passes. Damage in an open copy, whoever
finds it, makes the owner roll, and the sealed segment is repaired. A replica does not know whether the third copy trails, so it
reads all open copies.

**Tests.** `TestCorruptionOfAnOpenSegmentIsRepairedWithoutAReader`, and a mutant. Both waits that the simulator had for this are
removed. The seed and 30,000 others pass.

**Cost.** Up to `repair.scrub_rate` of further reads.

**Remaining.** No scrubber closes the window. A pass takes the open bytes divided by that rate, plus 0.1 s per copy.
