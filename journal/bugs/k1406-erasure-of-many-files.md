# K1406: the erasure of a long recording on a busy node takes over 10 minutes

**Found** by arithmetic while fixing K1402. Open.

**Cause.** An erasure reads every file that has a deleted chunk. A stream of one hour on a node that stores 150 MB/s is in 4,000 files, with 540 GB.
Holes free most of each large chunk at once; the rest waits for its file's turn.

**A possible fix** reads only the writes around the deleted records. It needs their positions after a restart, and another proof that a freed block has no live record.

**Test.** `TestKnownIssueErasureOfManyFilesMissesTheDeadline`.
