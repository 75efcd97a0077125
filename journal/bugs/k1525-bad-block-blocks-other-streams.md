# K1525: a bad block blocks the recovery of other streams (open)

**Found by** a tester (a model), as a cost of K1401 and K1410. After a power loss of all nodes, one unreadable block in an ended stream blocked a wholly readable live stream for 300 s, against 2 s in 0.4.
With one block on each of two nodes, even after their repair, or with a node of 0.4, it was still blocked after 370 s.

**Cause.** `checkEndIsCertain` takes the end of every segment for uncertain while any file has records that no scan could read. A permanent bad block keeps its file so.

**Not fixed.** A file that is older than the segment's boot cannot have its records, but the store does not know a file's boot, and an erasure moves records to newer files. Comparing times would make the rule depend on clocks.
The rule stays, because without it a read error on shared storage seals streams without their acked bytes.

**Test.** `TestKnownIssueBadBlockMakesTheEndOfALaterSegmentUncertain`.
