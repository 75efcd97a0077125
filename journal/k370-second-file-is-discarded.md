# K370: the agent discarded the start of a second file

**Found by** an independent tester (a model), as a regression of K1's fix that K301's left. Two files were sent without `-re`
during an outage, and the first nearly filled the buffer. The stream had 2,569 of 3,000 frames. 39bfb1f stored all.

**Cause.** Each connection had to get 10 s ahead to count as unpaced, which is impossible in a full buffer.

**Fix.** A connection after an unpaced one is only paused too, until it has spent 10 s outside writes. Keeping that state for good
was rejected, because one file would then undo K1's fix for every later live encoder.

**Test.** `TestFilesThatFollowAnotherIntoAFullBufferArePaused`.

**Cost.** A live encoder that follows a file into a full buffer is paused, as in 39bfb1f.

**Limit.** A file still counts as live if a live encoder, files of under 10 s, or an earlier run with the same spool filled the buffer.
`TestKnownIssueFileThatStartsAtAFullBufferIsDiscarded` shows that.
