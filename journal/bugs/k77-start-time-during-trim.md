# K77: an early start time got 410 during a trim

**Found by** an independent tester (a model): 28 of 251 reads, with a trim every 2 s.

**Cause.** The offset from the lookup was opened as if the client had named it, so a trim in between was a final error.

**Fix.** A read that starts at a time or keyframe repeats its lookup if the offset is trimmed before its first chunk. After three
lookups it fails with `unavailable`.

**Test.** `TestStartTimeBeforeTheRetainedPartSurvivesTrims`. **Cost:** the status of such a reply waits up to 400 ms for the first chunk.
