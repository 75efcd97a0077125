# K122: a bulk deletion made other reads fail

Found by an independent tester (a model).

**Symptom.** After 1,000 deletions, reads by time of another stream got 503 for 8 to 18 s.

**Cause.** Each deleted copy and each deleted stream started a listing that stepped over all index tombstones, on the workers that
serve header reads and fences.

**Fix.** Listings have their own workers. That of a stream ends with the stream, and all deletions of a round share one check for
an empty store. Range tombstones were rejected, since they could cover an entry that a concurrent append adds.

**Tests.** `TestLookupDoesNotWaitBehindSlowListings`, `TestListingOfAStreamEndsWithIt`.

**Cost.** None.
