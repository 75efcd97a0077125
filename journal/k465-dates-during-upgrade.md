# K465: dates shift during an upgrade from the first release (open)

**Found by** an independent tester (a model): listed dates changed by up to 11 s or were missing, and clips omitted chunks.

**Cause.** 42c205a writes no anchors, and drops those of any record that it proposes, including the segments that the record still lists.
Such a segment is dated by its seal, which is late by any backlog or outage before it, and an open one has no date. 39bfb1f has the same code for them.

**Why it is open.** For chunks that an old node received, no arrival time exists anywhere. Restoring a session's anchor from an earlier descriptor
would help only sessions that began on an upgraded node, and was not built.

**Test.** `TestKnownIssueFirstReleaseNodeShiftsDates`.
