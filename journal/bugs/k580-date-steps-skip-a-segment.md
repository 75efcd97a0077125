# K580: date corrections made Chromium skip a segment

**Found by** a developer (a model): `TestBrowserShowsAHandoffOnTheStatusPage` failed in 1 of 90 runs with `DEMUXER_ERROR_COULD_NOT_PARSE`.
With the browser's start delayed by 0 to 19 s, it failed at 6, 7, 12, 13, 18 and 19 s. It is a regression of K36's fix, and probably
the browser failure of K55, whose commit had such a correction too.

**Cause.** After a reload, Chromium continues with the segment whose `EXT-X-PROGRAM-DATE-TIME` is nearest to the end of its last one.
The test's publisher starts 9 s ahead, which was corrected in steps of 0.9 s. After steps in two consecutive segments of 2 s, the
second was nearer than the first. Chromium left a gap in its buffer, and failed there.

**Wrong guesses.** A buffer underrun; audio that starts late in a segment (`-pes_payload_size 0` changed nothing).

**Fix.** A step is at most 0.65 s, so that three are shorter than a segment. 0.45 s would also cover segments of 1 s, but cannot follow
a clock that is 2% fast if the publisher sends no reports.

**Test.** `TestLeadCorrectionKeepsTheNextSegmentNearestInDate`. **Cost.** A lead takes 40% more time and anchors to remove.
A direct encoder that is 8% fast ended a run 3.0 s ahead, against 1.5 s before and 6.9 s at 39bfb1f.

**Shorter segments.** By the same arithmetic, a step still skipped a segment of under 2 s. A playlist now limits each overlap to a third of the shorter segment, and carries
the rest over. Smaller steps in the owner were rejected: they need more anchors, and T4 would take their rate for a catch-up.
With segments of 1 s, `target_duration=2` and a lead of 8 s, Chromium showed 1,472 and 1,503 frames in 55 s before, and 1,651 and 1,652 now.

**Test.** `TestStepsBackKeepTheNextSegmentNearestInDate`. **Cost.** After a step, one or two short segments are listed up to 0.4 s later than their chunks' times.

**Replaced.** Times no longer step back, and a playlist [omits an overlapping date](../chunk-times.md).
