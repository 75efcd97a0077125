# K1101: "Lost records" did not restore a shard that had ever moved

**Found by** an independent tester (a model). After a drain, three of four nodes lost their disks and followed the runbook. A quarter of the shards never had
a quorum again, while `/readyz` was 200 and `baton_lease_lost_shards` was 0.

**Cause.** A later group votes only with the handover marker, which a member inherits from another. All had lost it, and an accepted loss did not waive it.

**Fix.** If the move has finished, and every member that is not lost has caught up and lacks the marker, the shard is reported as lost. A member sets the
marker once it and a majority of the group have accepted a loss in their current boots, with a `bootstrap` file on a store that is not empty, or with `--accept-data-loss`.

| Other option | Why not |
|---|---|
| Infer the acceptance from `FirstGeneration` and `MinEpoch` | Every original node has both after one stale `bootstrap` file anywhere in the cluster. |
| Store the acceptance | It would also cover a later rollback of those disks. |

**A second cause (K1102).** If the register of the map was lost too, every later change conflicted, because its swap expected the previous version.
`SwapValue` now also replaces a version below one that the caller knows to be chosen, which only a loss can produce. Its test expected a conflict for a
skipped version; it now expects one for a high version that is based on a replaced one.

**Tests.** `TestMovedShardVotesAfterAnAcceptedLoss`, `TestOneBootstrapFileDoesNotReplaceALostMarker`, `TestAcceptedLossAwaitsAMemberThatMayHaveTheMarker`,
`TestShardsMoveAgainAfterAnAcceptedLoss`.

**Cost.** One optional field in a report, which earlier releases ignore. A node that restarts before all members have replied needs the file again, and reports lost records until then.
