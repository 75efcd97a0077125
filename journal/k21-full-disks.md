# K21: full disks block a tail's recovery, and a start (open)

Found by a review of the project (by a model). Neither part loses data, and no option below was built.

**A stream whose owner failed with a tail** cannot be read or ended while every disk is full, because recovery copies the tail
to two sites first.

| Option | Why not |
|---|---|
| Place the copy on nodes that report a full disk | It fails once the disks are down to the reserve, where appends are refused. |
| Let the copy use the reserve | A tail can be as large as the send window, for each of thousands of streams. Deletions need that space. |
| Drop the tail | A tail on one disk may have been acked, if another has lost it. |

**A node with no free space at all** cannot start, because Pebble writes a manifest when it opens. A ballast file that start-up
removes would help only until the program that took the reserve takes that space too.

**Tests.** `TestKnownIssueStreamWithATailIsReadableWhileEveryDiskIsFull`, `TestKnownIssueStoreOpensWithoutAnyFreeSpace`.
