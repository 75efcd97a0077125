# K123: `drain` counted sites that did not run

**Found by** an independent tester (a model). Two sites were added but not started, and two of the three running ones drained. Every stream got `no_quorum`.

**Cause.** The check counted the active sites of the map.

**Fix.** A drain must also leave two sites that answer heartbeats and accept segments. Requiring three was rejected, because it
would forbid a drain while one of four sites is down, which stops nothing.

**Test.** `TestDrainNeedsTwoOtherRunningSites`. `TestOldGroupKeepsItsStateUntilTheHandover` now starts its new nodes before the drain.
**Cost:** none.
