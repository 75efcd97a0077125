# K880: a catch-up makes Chromium skip a segment (partly fixed)

**Found by** an independent tester (a model), as a regression of [K800](k800-corrections-were-irrevocable.md). A pipe delivered at 0.8 times real time for 30 s, and then at 1.4.
Chromium's own player skipped a segment and failed. It continued with 39bfb1f, and hls.js continued in every run.

**Cause.** The revocations move listed dates back by over half a segment between two reloads; see [K580](k580-date-steps-skip-a-segment.md).

**What was done.** A saturated RTMP or SRT link no longer causes a correction ([K803](k803-sealed-segment-keeps-a-delay.md)), so it needs no revocation.
Slower revocations were not built: they would leave clips wrong for longer, and for good after a seal. Undoing K800 would store wrong dates.
After a catch-up at 20 times real time, that player fails with 39bfb1f too, whose dates do not move.

**Fix.** A delay of up to 80 s is no longer corrected ([T5](k803-sealed-segment-keeps-a-delay.md)), so its catch-up moves no date. With the tester's speeds, Chromium
showed 3,957 frames in 140 s before, and 4,079 now, as with 39bfb1f. **Test.** `TestCatchUpOfAShortDelayMovesNoDate`.

**Still open.** The delays that remain of K803. `TestKnownIssueCatchUpMovesDatesBackByHalfASegment` shows it.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.
