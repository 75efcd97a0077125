# K140: `declare-lost` finished with two copies

**Found by** an independent tester (a model). In three sites, it exited 0 one second after the replacement was added, with 18 to 20 of 20
segments at two copies.

**Cause.** It counted the segments that list the lost node, but repair drops a lost replica for which it has no target.

**Fix.** A lost node's count includes the under-replicated segments, and is 0 only once the map marks the node as repaired
(k144-second-declaration.md). The node does this, so earlier clients get it too.

**Test.** `TestLossIsIncompleteUntilItsSegmentsAreRepaired`. **Cost:** the command also waits for unrelated repairs.

It caused k248-declaration-during-upgrade.md.
