# K732: an unrecoverable segment kept `declare-lost` from exiting

**Found by** an independent tester (a model).

**Symptom.** After a loss in two sites, the command waited forever for a segment that had no copy, and named no stream.

**Cause.** It awaits a count of 0 under-replicated segments, which did not tell pending repairs from impossible ones.

**Fix.** Scans also count the unarchived segments whose replicas are all lost, or all but a damaged one. Once only those remain, the command
exits 1 and names one of their streams. After its deletion, a repeated command completes. Exiting 0 was rejected: that promises that other nodes hold all segments.

**Test.** `TestDeclarationNamesAnUnrecoverableStreamUntilItsDeletion`. **Cost.** None.

**Limit.** A segment with two damaged copies is still awaited, because repair may complete one from the other.

**Later.** That limit made the command wait forever, and so did a shard that could not move. [salvage.md](../salvage.md) has the fix.
