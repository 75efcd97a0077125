# K83: streams of a rollback were never listed

**Found by** an independent tester (a model). After an upgrade, a rollback, 10 new streams and a second upgrade, `baton list` showed 1 of 11.

**Cause.** The first release keeps the key that says "indexed" while it writes registers without index entries.

**Fix.** That flag is now a field of the stored map, which every release rewrites at its start with only the fields that it knows.

**Test.** `TestStreamWithoutAHistoryIsIndexedAndDatedByItsFirstSegment` now leaves the store as the first release does.
**Cost:** one backfill after each upgrade, during which the node's shards are listed from its peers.
