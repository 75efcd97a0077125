# K465: dates shift during an upgrade from the first release (open)

**Found by** an independent tester (a model): listed dates changed by up to 11 s or were missing, and clips omitted chunks.

**Cause.** 42c205a writes no anchors, and drops those of any record that it proposes, including the segments that the record still lists.
Such a segment is dated by its seal, which is late by any backlog or outage before it, and an open one has no date. 39bfb1f has the same code for them.

**Why it is open.** For chunks that an old node received, no arrival time exists anywhere. Restoring a session's anchor from an earlier descriptor
would help only sessions that began on an upgraded node, and was not built.

**Test.** `TestKnownIssueFirstReleaseNodeShiftsDates`.

**No fix is possible for those chunks.** The only wall-clock times that 42c205a stores are `Record.ProposedAt` and `Descriptor.SealedAt`; a chunk header has only its media time.
Take 10 s of video that is recorded from 0 s and delayed by 5 s, and the same video recorded from 5 s without a delay. The node receives the same bytes at the same times, and stores the same
values. Their right dates differ by 5 s, so any rule is wrong for one of them.

**Closed:** nodes of releases 1 and 2 are now refused, and the code and tests for mixed clusters are deleted; see [the release gate](../release-gate.md).
