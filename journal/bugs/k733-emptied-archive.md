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

**Limit.** The backlog does not count a lost object, and one without local copies cannot be restored.
