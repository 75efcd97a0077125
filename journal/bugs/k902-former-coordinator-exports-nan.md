# K902: a former coordinator exported NaN

**Found by** an independent tester (a model), with promisecheck. While archive uploads failed, `baton_under_replicated_segments` stayed NaN on one node
although `GET /v1/cluster` had a complete count of 0. That fires an alert. 39bfb1f does the same.

**Cause.** A node keeps its failing tasks after a shard returns to its coordinator. `exportBacklog` took that shard for an uncounted one of its own.

**Fix.** Only a shard that the node coordinates can be uncounted. The backlog of the remaining tasks is still exported.

**Test.** `TestFormerCoordinatorExportsZeroDuringAnArchiveOutage`. **Cost:** none.
