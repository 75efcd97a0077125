# K143: a declaration while another node was empty

**Found by** an independent tester (a model). With b down and a on an empty disk, `declare-lost b` needed no flag, and 8 to 11 of 24 streams vanished.

**Cause.** Only declared nodes counted as lost data.

**Fix.** Each reply to a declaration (k137-concurrent-declarations.md) says whether its node may lack data: it has no history in a
group, or it lost its disk or found damage and has not been audited since. Such a node in another site, a running node that does
not reply, or an affected group without a replying majority requires `--accept-data-loss`. The flag then also lets those nodes vote.

Counting every unaudited node was rejected. Each reboot and each new node is unaudited at first, so the runbook's own case, a dead
site and a reboot, would need the flag. A node that is down counts as intact, as in the fault model.

**Tests.** `TestDeclarationNeedsTheFlagWhileAnotherNodeIsEmpty`, `TestDeclarationNeedsTheFlagUntilAReplacedDiskHasItsSegments`.
**Cost:** none beyond K137.

**Later.** "A node that is down counts as intact" lost acked bytes, and every unaudited node now counts: see [declaration-evidence.md](../declaration-evidence.md).
