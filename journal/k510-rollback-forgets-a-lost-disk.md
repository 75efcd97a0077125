# K510: a rollback forgets that a disk is not restored

Open. **Found by** an independent tester (a model), who read the code. It was not reproduced on real processes.

**Cause.** `HasLostDisk` is stored with the map, which an earlier release rewrites without it. After another upgrade the node
no longer reports that it may lack data, so `declare-lost` of another site may not ask for `--accept-data-loss`.

**Not tried**, for lack of time: a copy of the flag under its own key, which earlier releases leave alone.

**Test.** `TestKnownIssueLostDiskIsRememberedAfterABootOfAnEarlierRelease`. **Workaround.** Let repair finish before a rollback.
