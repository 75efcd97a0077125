# K118: an index rebuild on a full disk deadlocked

Found by an independent tester (a model).

**Symptom.** With an index of 18 MB and a reserve of 10 MB, the disk had 0 bytes free even 60 s after every stream was deleted.

**Cause.** The new index fits where the old one was, but a compaction needs its size again. That compaction waited for space while
its outputs held all of it, and the rebuild and all deletions waited behind it.

**Fix.** A compaction's write fails for lack of space. Pebble removes its outputs, and the next one starts 30 s later. This covers
the registers too. A pending rebuild also starts below the reserve. A reserve in proportion to the index would not help a disk
that is already full.

**Tests.** `TestCompactionWithoutSpaceReleasesItsOutputsAndIsRepeated`, `TestIndexIsRebuiltWithinTheReserve`.

**Cost.** Lookups read more tables until a compaction fits, and each attempt briefly delays register writes.

**Remaining.** A rebuild still waits if the uncompacted index exceeds the free space.
