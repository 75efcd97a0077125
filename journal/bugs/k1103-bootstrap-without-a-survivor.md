# K1103: erased nodes repeated epochs while the surviving node was down

**Found by** an independent tester (a model). Three of four nodes lost their disks, and had a `bootstrap` file at their first start. Their shards served names again from
epoch 1. Repair later took the survivor's lost segments, which had the same IDs and lengths, for copies of the new ones, and two disk replacements destroyed acked bytes.

**Cause.** Such nodes look like a new cluster, which sets no minimum epoch ([K401](k401-segment-id-after-lost-records.md)). A shard votes once its own members have met.

**Fix.** Until a bootstrapped node has caught up in all its groups, it sets the minimum before its first takeover. Refusing publishers until then was rejected: it would
stop a shard that has a quorum.

A survivor that returns before that takeover is [K1130](k1130-survivor-before-the-first-publisher.md).

**Tests.** `TestBootstrapWithoutASurvivorSkipsTheLostEpochs`, `TestNewClusterKeepsLowEpochsWhileANodeCatchesUp`.

**Cost.** A new cluster that gets a publisher before that node is ready has epochs of 13 digits.

**Limit.** A node that shares no shard with any survivor cannot learn of it in this way.
