# K1405: a backup unpacked over a data directory left missing copies uncounted

**Found by** a tester (a model), in 3 of 15 restores. The backup replaced a closed chunk file by its earlier, preallocated state, and the count stayed 0.

**Cause.** The start checked only that a file was not shorter than the index says.

**Fix.** A closed file that is longer is verified in the background at once, which reports each missing record.

**Test.** `TestEarlierPreallocatedStateOfAFileIsFoundWithoutARead`, and on real processes `TestBackupUnpackedOverADataDirectoryLeavesNoMissingCopy`. **Cost:** one read of such a file.
