# K731: a hung `statfs` disabled the detection of stalls

**Found by** an independent tester (a model), by reading.

**Symptom.** A disk on which `statfs` did not return never counted as stalled, whatever else hung, so its copies were not recreated.

**Cause.** One goroutine both advanced the stall detector and polled the free space.

**Fix.** Each has its own goroutine, and the detector covers that call too.

**Test.** `TestHungSpaceQueryIsAStall`. **Cost.** One goroutine.
