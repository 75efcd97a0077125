# K842: during an upgrade, `declare-lost` can need an upgraded majority (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of three sites is dead, the upgraded node of the second has rebooted, and the third runs an earlier release. `declare-lost` on the
upgraded node fails with `no_quorum`. It succeeds once the third is upgraded too, and nothing is lost.

**Cause.** A node without a current revocation list authorizes a change of membership only with the copies of a majority. Earlier releases drop that request.

**Why it is open.** Counting a silent node would let a revoked token declare nodes lost. Reading the list from the registers of older
acceptors, without a quorum, was not built. The error now advises the upgrade.

**Test.** `TestKnownIssueCopiesAreCollectedFromAnEarlierRelease`.
