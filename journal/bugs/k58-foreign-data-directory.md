# K58, K240, K241: the data directory of another cluster

**Found by** an independent tester (a model). A node started on the disk of its namesake in another cluster, whose records had higher
epochs. They spread, and deleted or replaced acked streams on every node.

**Cause.** A directory's identity was a hash of node names and regions only.

**Fix.** `baton init` generates `cluster-id`, and each node marks its directory with it. A cluster of an earlier release derives
its ID from its CA, and adopts an unmarked directory whose stored map has one of its peer addresses. The ID is a file of its own,
because earlier releases refuse unknown YAML keys.

A second tester broke the first version in two ways:

- K240: a cluster reinstalled on the same machines passed the address check, or reused the CA. A generated ID now accepts no
  derived marker, and an unmarked directory only if an earlier release ran on it with this cluster's files: the bootstrap file is
  unused, and the directory's last start follows the ID's creation.
- K241: `baton init` replaced a missing `cluster-id` by a derived one, and no node started again. It now restores the nodes' copy.

**Final fix.** Two clusters of the first two releases, with the same names and addresses, cannot be told apart on a disk without a
marker: those releases stored nothing else. Each heuristic (the stored map's addresses, the bootstrap file, the time of the last start)
accepted some foreign disk, so all are deleted. A used directory without a marker is refused, and the error ends with the `touch` command that
adopts it. A subcommand would do no more than that. "Used" includes the stores' directories, since a copy may omit empty files. A start
no longer rewrites an existing marker, because root may have created it.

**Tests.** `TestNodeRefusesTheDataDirectoryOfAnotherCluster`, `TestUsedDirectoryWithoutAMarkerIsRefusedUntilItIsAdopted`,
`TestReinstalledClusterRefusesTheEarlierDataDirectory`, `TestClusterWithoutAnIDFileIsIdentifiedAcrossCARotations`, `TestClusterIDIsNeverReplaced`.
**Cost:** one more file to keep, and one command per node for a disk of the first two releases.

## The `touch` command adopted a namesake's disk

**Found by** a tester (a model), who read the runbook. The command cannot tell the disks apart either, and the foreign records and lost nodes then spread.

**Fix.** Rule U5. Every member has run 0.4 once the minimum release is 4, so a store that 0.1 or 0.2 wrote last can then only be foreign or obsolete. A node on such a store
exchanges only the minimum release until nodes in most sites report one below 4. If any reports 4 or more, it stays out, and says to start with an empty directory. It sends
no heartbeat before it has synced the result, so the raise never overtakes a member. Setting the store aside automatically was rejected: the directory may be another cluster's only copy.

**Tests.** `TestAdoptedStoreOfANamesakeExchangesNothing`, `TestStoresOfRelease2AreAdoptedByAnUpgradeOfAllNodes`. `TestLostDiskIsRememberedAfterABootOfAnEarlierRelease` now returns
every node to the earlier release, since one alone is refused. **Cost.** One round trip at the first start of such a store.

**Limit.** During the upgrade with all nodes stopped, a namesake's disk is still adopted: neither cluster has stored anything that tells them apart. So is a disk of
0.3 or later, if an operator runs the command although the error has named another cluster's ID.
