# K138: a process restart just before a move

**Found by** an independent tester (a model). With one site down, a restart 0.5 s after `drain` blocked 10 of 20 streams.

**Cause.** Only the boot that the move names skipped L5. The next boot had no state in the new group, so W3 did not apply.

**Fix.** A move also names each member's base boot, the last one that could not verify its disk. A later boot with the same one has
lost no write, and joins under W3.

**Test.** `TestProcessRestartJustBeforeAMoveAwaitsNoDeadSite`. **Cost:** 9 bytes per member of a moving shard in the map.
