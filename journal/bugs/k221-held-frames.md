# K221: frames that an encoder held during a pause preceded its filler

**Found by** an independent tester (a model), as a regression of the fix of K40: with the lookahead of x264, decode times stepped back by 12 s.

**Cause.** The last frames before a pause are stored after its audio. The filler had later times, and the segment's clock took the audio for a jump.

**Fix.** Such frames get times just after the filler of their segment, in their order, and a keyframe among them starts no segment.
Rejected: limiting the filler by the next stored frame, which does not exist yet when a live segment is served.

**Test.** `TestFramesThatAreHeldDuringAPauseFollowItsFiller`. **Cost:** those frames are shown at once, near the end of the pause.
