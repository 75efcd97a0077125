# K910: a removed node kept reporting that it was draining

**Found by** an independent tester (a model). After `cluster remove` had printed `Removed`, the node's `/readyz` still said "is draining".

**Cause.** A peer disconnects the node as it adopts the map with the removal, so the node's last map has it as leaving.

**Fix.** A leaving node without a quorum says that it was removed or has lost its quorum, and refers to another node's `cluster status`.
Saying only "removed" was rejected: a partition looks the same to the node, and its disk may then still be needed.

**Test.** `TestReadinessOfARemovedNodeNamesTheRemoval`. **Cost.** None: the status and the code are the same.
