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

## Peers that were cut off, and the last append

The fix above left two cases, which were first taken for undetectable. Most of each was not. On real processes, with three sites and the
other holder dead, `declare-lost` needed no flag in these three runs, and now refuses:

| Run | Evidence that was missing | Fix | Test |
|---|---|---|---|
| The third site is cut off, then the snapshot is taken | The disk did not say that its only confirming peer had been cut off. | Each storage version lists the unreachable peers, and a change of that list causes one. Some confirming peer must be absent from the list, or have heard that version. | `TestPeerThatWasCutOffBeforeTheSnapshotDoesNotConfirmIt` |
| The snapshot of an idle node is taken, and the third site is cut off later | An idle node kept one version for ever. | The version also rises every 5 s. | `TestPeerThatWasCutOffAfterTheSnapshotOfAnIdleNodeDetectsIt` |
| The process restarts on a disk that lacks only its last append | The witness covered appends only once a second. | It holds the chunk store's position before each ack, in a slot that earlier releases never look up. | `TestWitnessDetectsARollbackOfTheLastAppend` |

Requiring a connection of every confirming peer was rejected: it needs the flag if one of three running sites was cut off, although the other two know the latest version.

**Cost.** An idle node syncs one small register write every 5 s, unless its disk is full. Each boot takes one slot of the witness.
A dead site, a reboot, and a partition of all other sites at that reboot now need the flag.

**What cannot be fixed.** Take three sites, and a moment T.

1. The runbook's case: a is destroyed at T, b loses power at T, and b later boots from its intact disk.
2. A snapshot of b is taken at T, and no later message of a or b reaches c. They ack more bytes, for a millisecond or for minutes. Then a
   dies, and b boots from the snapshot.

b's disk is the same in both, its memory is empty, and c has received the same messages. So any rule decides alike, and it must accept the first. Only
a third site in the path of each ack, or hardware that counts writes, would separate them. What remains is that case, widened by the intervals:
a snapshot from up to 6 s before the peers' last contact to about 3 s after it. Heartbeats to non-partners add 33 ms per node of the cluster, and a snapshot of
a full disk has no such bound. `TestKnownIssueDeclarationMissesARollbackToTheStartOfAPartition` and `TestKnownIssueDeclarationMissesARollbackOfTheLastSecond` show it.

## Closed: peers confirm no disk

The argument above ends with "it must accept the first". That premise was dropped: the runbook's case now needs the flag unless an audit has finished.
Peers can still show a rollback, but no longer its absence. [declaration-evidence.md](../declaration-evidence.md) has the rule. Deleted: `reboot.go`, the version
per second of appends and per 5 s of idling, and the list of unreachable peers. The two known-issue tests are now `TestPeersDoNotConfirmARollback*`.
