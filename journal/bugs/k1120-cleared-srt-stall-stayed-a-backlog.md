# K1120: an SRT stall that had cleared stayed a backlog

**Found by** an independent tester (a model), as a regression of [K1022](k1022-stalled-srt-link.md). A link stalled in both directions for 3 s, kept its packets and recovered at once.
A later sleep of 8 s was never corrected, in 12 of 12 streams.

**Cause.** The first acknowledgement after the stall reaches the caller only once the link resumes, so its reply follows the queued data. That burst had already made up the silence,
but the late reply added it to the transit delay. Only the allowance of 0.1% removed it again: after 2,000 s.

**Fix.** What a burst gains beyond the transit delay is subtracted from the unexplained silence. **Test.** `TestStallThatClearsBeforeItsAckReplyLeavesNoBacklog`. **Cost.** None.
