# K1020: a short pause makes Chromium repeat a segment

**Found by** a developer (a model) who tested the fix of [K803](k803-sealed-segment-keeps-a-delay.md). A pipe stalled for 4 s, and then continued in real time.
1 of 2 of Chromium's own players failed with "Parsed buffers not in DTS sequence", before and after that fix. Both continued with 39bfb1f, and hls.js always did.

**Cause.** The pause is corrected from its end, 6 to 9 s later ([K36](k36-drift.md)), so listed dates move forward. After a reload, Chromium continues with a segment whose date
is within 1 s of the one that it expects. If the pause is shorter than the media since then, that is a segment which it has already loaded.

| Option, not built | Why |
|---|---|
| Correct the chunks since the pause 30 s later, as T5 does | Clips stay wrong for that long, and for good after a seal. `TestDatesFollowAPublisherWhoseReportedClockStopped` forbids it. |
| Correct before the next segment is listed | Every stall that is made up would move the dates twice. |
| List no dates near a correction | Every live segment is documented to have one. |

**Test.** `TestKnownIssueShortPauseMovesListedDatesForward`.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.
