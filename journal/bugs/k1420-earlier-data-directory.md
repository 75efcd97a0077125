# K1420: a node that returns to an earlier data directory counts as intact

**Found by** a tester (a model), on real processes. A node got a new `data_directory`, acked 200,000 bytes and a key reset, and returned to the old
one. `declare-lost` of the other holder then passed without an override. A read returned 100,000 of 300,000 bytes with exit status 0, and the reset key worked again.

**Cause.** There were two.

- The witness was named by the directory's path, so each directory had one of its own, which verified it.
- The catch-up learned of the node's higher incarnation and stopped voting, but told nobody else. The disk stayed confirmed, its audit could be skipped, and
  its copy of the revocation list stayed verified (K22a). Any boot with another witness had that effect, such as one started by hand between two by systemd.

**Fix.**

- The witness ends with a digest of the node and the cluster. A start renames the file with its digest to the name of the current directory. A fixed name
  per node was rejected: 0.4 finds only the path's name, and refuses both symbolic and hard links, so a rollback would count as a reboot.
- Rule W5: a higher incarnation, or a peer's memory of a later inventory, starts a new base boot and reports a lost disk. Every verdict is stored with its base
  boot, so all are void at once. A verdict is reported only once the peers that could contradict it have replied.

Only a member that could resume takes a higher incarnation for a contradiction. Any other may have registered it itself before a crash. The first version
overlooked that an admitted member (W4) may have done so too, and reported a lost disk in 1 of 4,000 simulator seeds. Such a member now only starts a new base boot.

[K1426](k1426-missed-boot-without-a-shard.md) remains.

**Tests.** `TestWitnessFollowsItsNodeToAnyDataDirectory`, `TestEarlierDiskWithItsOwnWitnessIsNoEvidence`, `TestEarlierDiskWithItsOwnWitnessIsAudited`,
`TestRolledBackCopyDoesNotCountWithAWitnessThatMissedABoot`, and the mutants `noW5BaseBoot` and `noW5PeerReply` of the model D-evidence.

**Cost.** One directory listing at a start. After a process restart, a disk counts as confirmed one round trip later.
