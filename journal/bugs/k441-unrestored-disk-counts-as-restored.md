# K441: an erased disk counted as restored too early

**Found by** an independent tester (a model). A node lost its disk just after 24 streams were recorded with two copies. 25 s later, `declare-lost`
of the other holder needed no `--accept-data-loss`, and all 24 streams were gone although that disk was intact.

**Cause.** The fix of [K143](k143-declaration-with-empty-node.md) took the end of the disk's audit for its restoration. That audit covered only
audited descriptors, and the unaudited ones are those with the fewest copies.

**Fix.** The audit of a disk that has lost data also waits until no segment that lists it lacks two copies, or is open with an interrupted replica.
Coordinators of the previous release report both counts too. An archived segment needs fewer copies, so there one missing copy counts.
Counting every unaudited copy was rejected: with `omit_third_copy` or frequent takeovers, some are always missing, and the audit would never end.

**Tests.** `TestErasedDiskIsNotRestoredWhileItLacksAnUnauditedSegment`, `TestErasedDiskIsNotRestoredWhileAnArchivedSegmentHasOneCopy`.

**Cost.** The flag stays required while such a segment cannot be repaired, even if this disk has its only copy. Deleting the stream ends that.
