# K464: a playlist blamed the encoder for keyframes that retention had removed

**Found by** an independent tester (a model): 400 "has no keyframe", where 410 is documented.

**Cause.** The trim was reported only if no byte remained.

**Fix.** It is also reported for an ended stream that had segments before the retained bytes. A broadcast that ended without
any keyframe still gets 400, as 39bfb1f documents, although that tester's checker flags it: a playlist is never empty, and a retry cannot succeed.

**Test.** `TestPlaylistWithoutSegmentsIsAnErrorThatNamesTheCause`. **Cost:** none.
