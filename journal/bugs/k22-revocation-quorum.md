# K22: a restart needed the revocation list's quorum

**Found by** a model that read credentials.md. A node that restarted while one particular shard had no quorum served no stream:
0 of 24, with two of four sites down.

**Cause.** Only a majority of that shard could show that a copy lacks no confirmed revocation.

This bug and [K31](k31-missed-revocation.md) have one fix. A node cannot tell three dead acceptors from three that are cut off and store a
revocation. If it serves in the first case, that revocation must not be confirmed in the second. The two former expected-failure tests required both.

| Option | Result |
|---|---|
| Trust a copy that the witness has verified, or that of one running peer | Accepts revoked tokens. |
| Refuse tokens after 30 s without a read | Three dead nodes would stop every stream. |
| Confirm at a majority of every shard, and verify with any one | Two cut-off nodes could keep a leaked token alive. |
| Confirm at a majority of all nodes | The loss of a large site, or added nodes that never started, would fail every revocation. |
| Confirm at over two thirds of the shards, and verify with one third (R1 to R3) | Chosen. It tolerates what the shards tolerate. With one half, the loss of half of the nodes would stop the rest or not, by the hashes. |

A copy counts only once it has been verified since its node's last reboot, and since its group took over. A confirmation needs the same
boots twice, for the reason that L5 asks its peers again.

**Tests.** `TestRestartNeedsNoQuorumOfTheList`, `TestPartitionedNodesStopAcceptingTokens`, `TestRevocationIsNotConfirmedWhileMostNodesCanMissIt`,
the others in freshness_test.go, five mutants, and 400 seeds of `TestConfirmedRevocationsHoldUnderRandomFaults`. On real processes, the restarted
node served 13 of the 24 streams; about half of the shards have a quorum. The rules have no model in `protomodel`.

**Cost.**

- A revocation takes three more round trips and a sync. If a third of the shards have no running majority, it applies on every reachable node, but returns `no_quorum` after 8 s.
- Each node reads the list every 10 s, not 30 s. While that fails, it polls every acceptor as often.
- Nodes that reach neither the list's quorum nor a third of the shards stop serving tokens, even for streams whose quorum they have.
- Earlier releases do not count toward that third (K831, found by an independent tester, a model). With one of three two-node sites upgraded, one down, and an acceptor of the list
  rebooted in the third, the upgraded nodes closed their publishers' connections after 30 s. In an upgraded cluster, 13 to 15 of 24 continued. Those releases cannot
  report their copy, so only a suspension of R3 would avoid it, and that would accept revoked tokens.
  `TestKnownIssueOutageAndRebootDuringAnUpgradeInvalidateTokens` shows it. Two further designs were examined, and not built:
  - Count a reachable older node beside a verified copy. R1 must then await that copy too, so revocations would fail during an upgrade with only one upgraded node down.
  - Read the rebooted acceptor's register through catch-up. If two older acceptors confirmed a revocation, one died and the other was rolled back, the upgraded
    node sees exactly what it sees without that revocation.

**Limits.** An earlier release confirms a revocation without R1. A node that reboots needs the list's quorum if too few others have kept running.
A witness that missed a boot let a rolled-back copy count, until [K1420](k1420-earlier-data-directory.md).

**K831 is closed:** nodes of releases 1 and 2 are now refused; see [the release gate](../release-gate.md).
