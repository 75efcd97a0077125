# K106: a 404 for a missing object blocked a purge

Found by an independent tester (a model).

**Symptom.** With a store that answers `NoSuchKey` to such a deletion, 17 of 80 objects stayed for good.

**Cause.** `DeleteObject` returned that error, so the purge repeated its first page.

**Fix.** `NoSuchKey` is a success. Other 404s, such as `NoSuchBucket`, stay errors.

**Tests.** `archive.TestDeletionSucceedsIfOnlyTheObjectIsMissing`.

**Cost.** None.

While deletions in the store failed, each retry also repeated the hints for all unpurged segments, which would fill the replicas'
queues. It now repeats only the first page (`TestDeletionDuringAnArchiveOutage`).
