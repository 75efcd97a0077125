# K61: erased nodes formed a second cluster

**Found by** an independent tester (a model). The initial nodes were drained or removed, erased, and booted without a route to the active
ones. They became ready, answered 404 for existing streams, accepted a revoked token, and acked bytes that the cluster never had.

**Cause.** An empty node starts from the initial map, and L5 ended once all other members had replied, even if all were empty.

**Fix.** That case of L5 now needs an *intact* majority: members that have caught up in the group before, or whose store is older
than the group. For a new cluster that statement is the file `bootstrap`, which the first `baton init` writes and the first start
deletes. A node ignores a stale copy once a peer shows that it had another disk, and `baton cluster add` deletes the remaining copies.

One simulator seed in 15,000 showed a false report: a new node stopped between its prefetch and its first group, and a second member
then lost its disk. A prefetch now also dates the store (`TestNewMemberThatStoppedAfterItsPrefetchIsIntact`).

Rejected: a `bootstrap` command, which would break the documented first start; and deleting a removed node's credentials, which
does not cover drained nodes.

**Tests.** `TestGroupWithoutAnIntactMajorityDoesNotAnswer`, `TestBootstrapFileIsIgnoredIfAPeerKnowsAnEarlierDisk`,
`TestErasedNodesFormAClusterOnlyWithBootstrapFiles`. The systemd unit's two new lines were not run under systemd.

**Cost.** After the loss of most disks of a shard, it stays unavailable until an operator accepts the loss.
