# K1023: a sleep stayed uncorrected if its timeline ended soon

**Found by** an independent tester (a model). A source slept for 20 s, sent 4 s of video, or 14 s directly, and then ended, dropped frames or slept again.
That video stayed 20 s early, and its clip was empty. 39bfb1f does that too.

**Cause.** T2 needs two windows after a jump of the lag. An end, a suspension, a discontinuity or another jump discarded the jump before then.

**Fix.** Each of those first corrects the jump, if the lag has been steady for 3 s, the reports show no backlog and the link is not busy. A discontinuity that removes the lag does not:
that source has dropped a backlog. Nor does the disconnect of a client that can resend, whose next connection continues the timeline.
A first version compared the lag with that of the jump itself, and allowed for jitter. It took a catch-up at 1.1 times real time for steady, and dated it 5.6 s late.
It also judged the backlog at the interruption, when the link was idle again, and so misdated a draining SRT link. It now does that at the last chunk.

**Tests.** `TestSleepIsCorrectedBeforeItsWindowsAreInterrupted`, `TestStallIsNoPauseAtTheEndOfASession`, `TestPendingPauseRequiresAnIdleLinkAndNoDroppedBacklog`.

**Cost.** A stall before a pipe that is followed by 3 s in real time, instead of 6 s, counts as a sleep if it is interrupted there ([K803](k803-sealed-segment-keeps-a-delay.md)).

**Limit.** Less than 3 s of video after a sleep cannot be told from the start of a catch-up, and keeps its early date. So does that of a client without reports, for 90 s.
`TestKnownIssueTwoSecondsAfterASleepKeepAnEarlyDate` shows it.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.
