# K733: an emptied store got no new uploads

**Found by** an independent tester (a model), by reading, and confirmed in the simulator and on real processes.

**Symptom.** If a store lost its objects but kept its endpoint, bucket and prefix, segments still counted as archived, with only two local copies.

**Cause.** A descriptor names its store by address, and nothing looked for an object again.

**Fix.** After a start, and then daily, each node requests one byte of the object of each of its copies. After `NoSuchKey` it reads the
descriptor from a quorum, and uploads the segment if that is retained and archived in this store. The descriptor does not change, so earlier
releases need not take part. The archive's sweep removes an upload that races with a deletion.

| Other option | Why not |
|---|---|
| The existing lookup, which reads the last chunk | Several requests per segment, and it evicts readers' index blocks. |
| A marker object identifies the store | An expiry rule or a migration that omits it would upload everything again, and it misses a partial loss. |

**Tests.** `TestEmptiedArchiveGetsItsSegmentsAgain`, `TestObjectChecksUploadNothingThatTheStoreMayHave`, `TestOnlyNoSuchKeyShowsThatAnObjectIsMissing`.

**Cost.** Two billed requests per retained segment and day. A lifecycle rule that expires objects before retention does now causes new uploads.

**Limit.** An object without local copies cannot be restored.

**A second case,** found by a tester (a model) on real processes: nothing looked for an object that was the only copy, so only a failed read showed its loss.
Each coordinator now sends HEAD for those of its shards after a start and daily, at up to 10 per second. After `NoSuchKey` it reads the record from a
quorum, and counts a retained segment in `baton_archive_missing_objects`, which has an alert, and as under-replicated. The counts are stored, and an error lowers none.
They delay no change of membership, since no node can repair them.

| Other option | Why not |
|---|---|
| Lookups in the scan of a shard | The count after a fault would wait for hours of lookups. |
| A listing of the prefix | It is ordered by stream, and each shard has a part of the streams. A listing per stream costs 12 times a HEAD on S3, so it pays only for long ones. |

Tests: `TestMissingOnlyCopyIsCountedUntilItReturnsOrIsDeleted`, `TestUnreachableArchiveHasNoMissingObject`, `TestObjectAuditSendsOneLookupPerObjectAndInterval`, and every seed of the
simulator with an archive removes an object. Cost: one billed request per such object and day, and per start. A pass of over 864,000 objects per node takes more than a day.
