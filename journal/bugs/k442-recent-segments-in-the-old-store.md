# K442: the archive backlog omitted recent segments after a move

**Found by** an independent tester (a model). After a change of the bucket, `baton_archive_backlog_segments` was 0 for 33 s while 12 segments were only in the old one.

**Cause.** A scan leaves the work of a recent segment to an inspection, 30 to 60 s later, and counted only its under-replication.

**Fix.** The scan also counts a recent segment that is archived in another store, and repeats until none remains.

**Test.** `TestRecentSegmentThatOnlyAnotherStoreHasIsCounted`. **Cost.** Further scans while such segments exist.
