# K261: a follower got a false final error during an upgrade

**Found by** an independent tester (a model), as a regression of the fix of K75: `bad_offset` or `offset_trimmed` within a live broadcast.

**Cause.** A record of the first release shows its whole log as one broadcast. The follower was bound to offset 0, which belonged to an
earlier broadcast once an upgraded node restored the history.

**Fix.** With such a record, it is bound to the start of the latest session, or to the last byte of an ended stream.

**Test.** `TestFollowerOfAFirstReleaseRecordIsBoundToItsLastBroadcast`. **Cost:** none. An end that only a first-release node recorded can still be missed, as in that release.
