# K842: during an upgrade, `declare-lost` can need an upgraded majority (partly fixed)

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of three sites is dead, the upgraded node of the second has rebooted, and the third runs an earlier release. `declare-lost` on the
upgraded node fails with `no_quorum`. It succeeds once the third is upgraded too, and nothing is lost.

**Cause.** A node without a current revocation list authorizes a change of membership only with the copies of a majority. Earlier releases drop that request.

**Fix.** Earlier releases do answer a read of the list's register. The node now also proceeds with a copy or a register from a majority of the
list's acceptors, if it has every version that they report. Counting a silent node would let a revoked token declare nodes lost.

**Test.** `TestRegisterOfAnEarlierReleaseSubstitutesForItsCopy`. On real processes the command now succeeds beside the second release. Beside the first, it
is authorized, and then asks for `--accept-data-loss`, because that release cannot confirm a rebooted disk (K400).

**Cost.** One more second for such a request.

**Limit.** It still fails if the node has missed a revocation: a single register's value may not be chosen, so it cannot become the node's copy
(`TestKnownIssueMissedRevocationIsCollectedFromAnEarlierRelease`). An earlier release's acceptor that has rebooted too answers no read.

**Closed:** nodes of releases 1 and 2 are now refused, and the code and tests for mixed clusters are deleted; see [the release gate](../release-gate.md).
