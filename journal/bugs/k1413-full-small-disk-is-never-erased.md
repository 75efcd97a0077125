# K1413: a full disk below about 2 GiB never erased a deleted stream

**Found by** a tester (a model). About 80% of the stream's payload stayed on full disks of 400 and 1,000 MiB.

**Cause.** An erasure needed space for all the copies of a file, up to 128 MiB, but the reserve is a sixteenth of the disk.

**Fix.** If they do not fit, it moves the first runs that do, and frees their blocks. The next attempt continues.

**Test.** `TestErasureNeedsNoSpaceForAllOfItsCopies`. **Cost:** one scan of the file for each part.
