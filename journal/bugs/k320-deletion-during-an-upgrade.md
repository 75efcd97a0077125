# K320: during an upgrade a deletion left its key working, or revoked a later one

**Found by** an independent tester (a model), as a regression of [K28](k28-key-revocation.md).

**Symptom.** Beside nodes of the second release, a camera that reconnected to one of them kept publishing with the deleted key, in 3 of 6 trials.
A deletion that such a node had served revoked a later key when it was repeated on an upgraded node.

**Cause.** The deletion revoked the key in the record, and raised the key's register afterwards. The second release reads only the register, and
takes any deleted record above the request's epoch for proof that the register is raised. It also sets no `DeletionEpoch`.

**Fix.** While any peer runs an earlier release, a deletion raises the register first, and recognizes that release's deletions by their epoch.
Ending such a session after the raise was rejected: the stream would exist again after the 204.

**Tests.** `upgrade_deletion_test.go` in `internal/testkit/sim`.

**Empty streams.** A deletion spared the key if an end or a reset followed the read of its epoch. An upgraded node now keeps the previous epoch
in `DeletionEpoch` when it makes such a change. Those of an earlier node cannot be told from its deletions.

**Open.** Until the upgrade is complete, a deletion that loses a race with a new broadcast revokes its key, as on the earlier nodes themselves.
Those admit a key by its register alone, and no decision covers both the register and the record. One order revokes a key too many, and the other admits a deleted key.
`TestKnownIssueLateDeletionDuringAnUpgradeRevokesTheKey` shows the safer order.

**Both orders were built.** With the record first, that test's key survives, and `TestDeletionDuringAnUpgradeRaisesTheKeyRegisterFirst` fails: after a crash between the
two writes, the stream is deleted and its key passes the check of the second release. A repeated request on such a node then returns 204 without raising the register. The change was discarded.
A Prepare before the raise only shortens the race, since a node of that release can preempt any promise. The request that loses the race gets `outcome_unknown`, and the second release
has the same race in its own `deleteAfterRevokingKey`.

**The spared key.** On a deleted record, the second release's reset and its deletion write the same two values: the generation plus one, and that record at a new epoch. So no later
node can tell whether a `DELETE` with the earlier epoch is a repetition. Either way the key that existed when the epoch was read is revoked. Only the key of a reset that
followed that read is spared, which is the result of the deletion and then the reset. Revoking it would also revoke the later key after every true repetition.

**Closed:** nodes of releases 1 and 2 are now refused, and the code and tests for mixed clusters are deleted; see [the release gate](../release-gate.md).
