# K1050: a lookup by time failed during a trim

**Found by** an independent tester (a model), in the scenario `uneven-retention`: a read by time got 503 `unavailable` with every node running.

**Cause.** A lookup bisects the segments of one snapshot. If retention removed their descriptors meanwhile, it failed, although the retained bytes were
readable. [K77](k77-start-time-during-trim.md)'s fix covered only a trim after the lookup.

**Fix.** `startSearch` repeats with a new snapshot if a step is `unavailable` and the start offset has advanced, as playlists already did.

**Test.** `TestLookupByTimeSurvivesAConcurrentTrim`. **Cost.** A lookup that is `unavailable` for another reason says so one quorum read later.
