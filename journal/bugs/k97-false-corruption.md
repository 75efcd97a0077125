# K97: an index rebuild reported healthy data as corrupt

Found by an independent tester (a model).

**Symptom.** After deleting 4 of 12 interleaved streams, a rebuild counted about 100 corruptions.

**Cause.** A punched hole that starts in one deleted record can cover the header of the next. The scan saw less than a block of
zeros, and took the rest for damage.

**Fix.** A record that ends in a hole counts as a skipped hole.

**Tests.** `storage.TestIndexRebuildTakesNoDeletedRecordForCorruption`.

**Cost.** None.
