# K423: early tables dated the first frames up to 60 s ahead

**Found by** an independent tester (a model): the clip of the first 5 s was empty.

**Cause.** Tables that came over 200 ms before the first frame were a chunk with timestamp 0. The step to the frame's timestamp counted as media time.

**Fix.** After a discontinuity without a timestamp or keyframe, the owner anchors the first timestamp too, no later than its arrival or write time.
A fix in the chunker would help no released publisher.

**Test.** `TestTablesBeforeTheFirstFrameDoNotDateIt`. **Cost.** One more anchor.
