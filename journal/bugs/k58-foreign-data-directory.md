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
