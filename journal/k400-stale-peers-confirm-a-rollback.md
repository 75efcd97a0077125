# K400: peers that had been cut off confirmed a rolled-back disk

**Found by** an independent tester (a model). Two of five nodes were cut off while the others stored 10 streams. Those three restarted, one on an older
copy of its disk. It was never audited, the count was a complete 0, and `can-erase` approved a disk that left one copy.

**Cause.** Any two sites could confirm a storage version. Those two knew only the old one, and the others kept the later one only in memory.

**Fix.** Two sites suffice only if the witness has verified the disk. Otherwise every peer that is not lost must confirm it.
Storing the versions at the peers was rejected: it adds a sync to each of their changes, and still needs every peer.

**Test.** `TestPeersThatWereCutOffDoNotConfirmARolledBackDisk`.

**Cost.** A reboot causes an audit of the node's copies if a peer is down or has restarted meanwhile.

**Limit.** Such a disk is audited and repaired, but after a reboot neither a peer nor [the witness](k570-unreported-rollbacks.md) has evidence of its loss,
so `declare-lost` of another site does not ask for the flag meanwhile (`TestKnownIssueRollbackWithoutEvidenceMakesADeclarationNeedTheFlag`).
