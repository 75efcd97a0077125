# K147: segments kept two copies after a partition

Found by an independent tester (a model).

**Symptom.** 12 of 90 streams had no third copy 330 s after a partition, with a complete count of 0.

**Cause.** The coordinator that was cut off reused its old scan once the conditions matched again. The reports had gone to an
interim coordinator, which restarted.

**Fix.** A scan is discarded once a majority of its shard's acceptors is unreachable, or has recently restarted or been absent.
The new scan also finds the timeouts, expiries and purges of that period.

**Tests.** `TestCoordinatorThatWasCutOffRepairsTheSegmentsThatItMissed`, and a mutant.

**Cost.** One scan per shard after a partition.
