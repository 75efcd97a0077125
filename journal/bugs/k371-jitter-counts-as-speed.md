# K371: timestamp jitter made a live encoder count as unpaced

**Found by** an independent tester (a model), from the code of K301's fix. A live input with reordered timestamps counted as
unpaced after 18 s, so a full buffer would only pause it.

**Cause.** Its media time was the sum of the forward steps. **Fix.** Backward steps are subtracted.

**Test.** `TestEncoderWithTimestampJitterIsLive`. **Cost:** none.
