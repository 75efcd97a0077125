# K116: a hung disk blocked timeouts, retention and repair

Found by an independent tester (a model).

**Symptom.** With one node's syncs hanging, 100 of 100 broadcasts did not time out, and 13 of 60 segments were not repaired. The
node stayed ready.

**Cause.** Audits and transfers were repeated for as long as the node answered, and nothing classified the disk as failed.

**Fix.** A disk counts as failed while a call has taken over 15 s. Its node then fails transfers, reports its copies damaged, and
gives up its shards. An audit that is not started within 30 s has an unknown result. A deadline for transfers was rejected, since
a throttled one may take any time.

**Tests.** `storage.TestDiskIsFailedWhileACallDoesNotReturn`, `repair.TestCopiesOnAStalledDiskAreReplaced`.

**Cost.** A stall of over 15 s starts repairs that prove unnecessary if it ends.
