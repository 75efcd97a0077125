# K341: a repeated end had an unknown outcome

**Found by** an independent tester (a model). 16 of 96 ends of an ended stream got `outcome_unknown` when the next session
started at the same time. At 39bfb1f none did.

**Cause.** Every rejected proposal counted as one that may take effect, even if it changed nothing. Sessions probably preempt
more of them since they have precedence.

**Fix.** A proposal that ends an ended session does not count, so the reply is the true `conflict`.

**Test.** `TestRepeatedEndThatLosesItsRepliesIsAConflict`. **Cost:** none.
