# K871: a status listed segments with a gap

**Found by** an independent tester (a model), once, during a trim. It was not repeated on real processes.

**Cause**, from the code. A listing resolves each descriptor register by itself, and adds those of an older record. A concurrent trim could remove one from the
result and leave an earlier one. Reads and playlists check contiguity, but the status did not.

**Fix.** `ListSealedSegments` drops everything before a gap, since the trim has removed that too. A change in the lease layer would not cover the record's copies.

**Test.** `TestConcurrentTrimLeavesNoGapInTheListedSegments`. **Cost.** None.
