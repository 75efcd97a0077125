# K570 to K572: evidence of a rollback was ignored

**Found by** an independent tester (a model) who reviewed the fix of [K400](k400-stale-peers-confirm-a-rollback.md). Each showed on real processes in 2 of 2 runs.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| K570 | A node returned on a snapshot from the time of its audit. `declare-lost` of the other holder of a stream needed no `--accept-data-loss`, and the stream was gone. | The peers' versions were compared only with an audited disk. Since K400, more reboots cause an audit. | Every disk is compared. |
| K571 | A rolled-back node started twice. Two stale peers then confirmed it, as in K400. | The witness verified the second start against the first, which had verified nothing. | The inventory stores its base boot, and counts as verified only with the same one. |
| K572 | As K570, without a reboot, and no running peer had heard a later version. | The node only logged that its witness was ahead of its registers. | It reports a loss, and no peer can then exempt it from the audit. |

**Rejected.** Taking every mismatch with the witness for a loss failed 10 of 3,146 seeds: a witness is stale after a boot that ran
without it. Only a version of the disk's last boot, or of a later one in the witness's ring, is evidence.

**Tests.** `TestRolledBackDiskMakesADeclarationNeedTheFlag`, `TestPeersThatWereCutOffDoNotConfirmARolledBackDisk`.

**Cost.** The first start after an upgrade needs every peer's confirmation, or else an audit. Earlier releases ignore the new field.
