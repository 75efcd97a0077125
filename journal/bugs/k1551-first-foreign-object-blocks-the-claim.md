# K1551: a cluster was refused a prefix that had its objects

**Found by** a tester (a model), on real processes. A cluster of 0.4 used its predecessor's prefix, and archived nothing after the upgrade.

**Cause.** The claim examined only the first object of each stream, which was the predecessor's. It also ignored the metadata
of an object below the minimum epoch, as after an accepted loss.

**Fix.** For each listed stream, the claim reads the first object's metadata, and looks up the object of one of the cluster's own descriptors.
An epoch alone is weaker evidence ([K1550](k1550-sweep-trusts-overlapping-epochs.md)), and now suffices only if no stream is foreign.

**Tests.** `TestClusterClaimsAPrefixWhoseFirstObjectIsForeign`, `TestClusterClaimsAPrefixWithOnlyItsTrimmedObject`.

**Cost.** Up to two HEADs per stream while a prefix has no marker.

**Limit.** A check passes at most 32 streams once one is foreign, so thousands of foreign names before the cluster's first one delay the claim by hours.
