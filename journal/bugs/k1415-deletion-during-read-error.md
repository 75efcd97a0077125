# K1415: a stream that was deleted during a read error stayed on the disk for over an hour

**Found by** a tester (a model). A start could not read a chunk file, and the stream was deleted meanwhile. All its chunks returned when the error passed.

**Cause.** The deletion found no index entry, and nothing started a sweep once the records were indexed.

**Fix.** The store reports records that it indexes late, and every report without a segment starts a sweep. So does an error in listing a deleted stream.

**Tests.** `TestRecordsThatAreIndexedLateAreReported`, `TestDeletionThatMeetsAStoreErrorIsRepeated`. **Cost:** an audit and a sweep after such an error.
