# K573: a paused acceptor delayed a removal by the length of its pause again

**Found by** the simulator, in one of 55,000 seeds that an independent tester (a model) ran. It was not tried on real processes.

**Cause.** An acceptor waits between two counts of a leaving node's segments for as long as the last count took. That count
had included a pause of 12 minutes, so the acceptor kept reporting segments that no longer existed.

**Fix.** The wait is at most 10 s. **Test.** `TestPauseDuringACountDoesNotDelayARemovalFurther`.

**Cost.** Where a count takes longer than that, counting uses up to a third of the event loop instead of a sixth.
