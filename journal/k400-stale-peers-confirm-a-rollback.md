# K400: peers that had been cut off confirmed a rolled-back disk

**Found by** an independent tester (a model). Two of five nodes were cut off while the others stored 10 streams. Those three restarted, one on an older
copy of its disk. It was never audited, the count was a complete 0, and `can-erase` approved a disk that left one copy.

**Cause.** Any two sites could confirm a storage version. Those two knew only the old one, and the others kept the later one only in memory.

**Fix.** Two sites suffice only if the witness has verified the disk. Otherwise every peer that is not lost must confirm it.
Storing the versions at the peers was rejected: it adds a sync to each of their changes, and still needs every peer.

**Test.** `TestPeersThatWereCutOffDoNotConfirmARolledBackDisk`.

**Cost.** A reboot causes an audit of the node's copies if a peer is down or has restarted meanwhile.

## `declare-lost` after a rollback without evidence

**Found by** a review of that fix (by a model). After a reboot, neither [the witness](k570-unreported-rollbacks.md) nor a restarted peer has
evidence of a rollback, so `declare-lost` of the other holder of a segment needed no `--accept-data-loss`.

**Causes.** The command took the absence of evidence for an intact disk. And the storage version rose only with audits, so even
running peers missed a rollback that lost only open segments, or those of the last 100 s.

**Fix.** A node that starts without its witness is *unconfirmed*, in later boots too, and a declaration of another site then needs the flag.
That ends with an audit that includes open and unaudited segments, or with confirmations from peers that ran through the reboot: a majority of
each group, or all its members outside the node's own site and the declared one. The version now also rises within a second of any append, and [the witness covers that](k841-witness-missed-appends.md).

| Other option | Why not |
|---|---|
| Require an audit after every reboot | The runbook's own case, a dead site and one reboot, has no quorum for an audit. |
| Count the node itself in the majority | That is the first symptom: it and two stale peers are three of five. |
| Peers store the versions that they heard | After its own restart, a peer cannot know how much it missed. |

**Tests.** `TestRolledBackDiskMakesADeclarationNeedTheFlag` ("nobody knows"), and those in `internal/core/repair/reboot_test.go`.

**Cost.** One register write per second on a node that stores chunks. If all sites lose power and one never returns, its declaration
needs the flag, because the survivors' disks equal those of a history in which one was rolled back.

**Limit.** If the declared site has been silent since the reboot, a rollback still passes when every confirming peer ran but was cut
off ever since the snapshot, or when it loses only the last second or so before the crash. The survivors then have exactly the state of the runbook's
case, so no rule can refuse one and accept the other.
