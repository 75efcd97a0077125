# K1411: a rollback to 0.4 deleted a chunk file that a start could not read

**Found by** a tester (a model). Two nodes started once during a read error, and then ran 0.4 on healthy disks. The stream was gone within 10 s.

**Cause.** 0.4 ignores the key of an incomplete file, and removed the file because it had no index entry.

**Fix.** While a file is incomplete, `index.corrupt` exists with a length of 512 bytes. 0.4 rebuilds its index for a marker of any length,
and 0.5 ignores one of that length. The first start or rebuild without an incomplete file removes it.

**Test.** `TestIncompleteFileLeavesAMarkerForARollback`. **Cost:** one index rebuild at such a rollback.
