# K767: with four sites, a node trusted its wrong clock

**Found by** an independent tester (a model). With offsets of −1800, −5, 0 and 0 s, an expired token deleted a stream, and dates were 30 minutes early.

**Cause.** A node took a reference only if both medians were within 2 s. Of four readings they are two correct clocks, which may differ by a minute.

**Fix.** With three or more readings, the node limits its present estimate to the range between the medians. Taking one median was rejected:
it would move a correct clock, and follow two wrong ones. Two readings that differ still do not show which is wrong.

**Test.** `TestWrongClockIsCorrectedAlthoughTheOthersDiffer`. **Cost:** none.
