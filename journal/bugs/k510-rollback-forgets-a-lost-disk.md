# K510: a rollback forgets that a disk is not restored

**Found by** an independent tester (a model), who read the code. It was not reproduced on real processes.

**Cause.** `HasLostDisk` is stored with the map, which an earlier release rewrites without it. After another upgrade the node
no longer reported that it may lack data, so `declare-lost` of another site did not ask for `--accept-data-loss`.

**Fix.** A copy of the flag under its own key, which earlier releases leave alone.

**Test.** `TestLostDiskIsRememberedAfterABootOfAnEarlierRelease`. **Cost.** A disk that the earlier release has restored is audited again after the upgrade.
