# K248: `declare-lost` did not finish during an upgrade from the first release

**Found by** an independent tester (a model). With one surviving node on 42c205a, the command never exited.

**Cause.** The fix of K140 needs a scan of every shard. A node of the first release scans none, but was chosen as a coordinator.

**Fix.** While a lost node is unrepaired, upgraded acceptors coordinate those shards, and the count for that node needs no reply from
the first release. A scan still asks such a node for each of its copies. Counting references instead was rejected, because that is K140.

**Test.** `TestLossIsMarkedRepairedDuringAnUpgradeFromTheFirstRelease`. **Cost:** the upgraded nodes scan more shards meanwhile.

## Shards without an upgraded acceptor

Such a shard still delayed the exit, because a scan reads the coordinator's own registers. So did a map register without an upgraded acceptor,
because only those marked a node as repaired.

**Fix.** The node that needs the count lists the shard's streams with the first release's `pageRequest`, at a majority of voters. It reads each stream from a
quorum, audits every copy, and requests an inspection if one is missing. While the map's acceptors all run the first release, any upgraded node may mark the lost node.
Leaving the shard out would report success with two copies, as in K140, and the first release does not know the request of `ScanQuorum`.

**Tests.** `TestLossIsMarkedRepairedInShardsWithoutAnUpgradedAcceptor` and `TestDeclarationNamesAnUnrecoverableStreamWithoutAnUpgradedAcceptor`. With seven real nodes of 42c205a, one upgraded and one lost, the command exits
after 27 to 35 s and every segment has three replicas. Before, it had not exited after 200 s.

**Cost.** Until the loss is repaired, each such node reads those shards, eight streams at a time, with a pause of 10 s between passes.
**Limit.** In such a shard, an archived segment without its object and without a copy is awaited, but not named.
