# K1550: the sweep deleted another cluster's object whose epoch it shared

**Found by** a tester (a model), on real processes. Two clusters of 0.4 on one prefix had bootstrapped 13 ms apart. After the upgrade and
15 reconnects, the older one deleted its stream, and its sweep deleted the other's only copy.

**Cause.** The fix of [K401](k401-shared-archive-prefix.md) took any epoch between the cluster's minimum and the record's for its own. Those ranges can overlap.

**Fix.** The sweep always requires the cluster's ID in the object's metadata too.

**Test.** `TestSweepSparesAForeignObjectWithAnEpochOfThisCluster`.

**Cost.** One HEAD per swept object. The sweep leaves a late upload of 0.4, and one whose metadata a copy of the bucket dropped.
