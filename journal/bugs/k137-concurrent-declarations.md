# K137: two declarations destroyed shards

**Found by** an independent tester (a model). Two `declare-lost` commands through different nodes both exited 0, and left half of the shards
without a majority for good.

**Cause.** Each node checked a declaration against its own map only, and the sets were then united.

**Fix.** The coordinator first sends the declaration to all other nodes. Each syncs it as pending, and replies with its lost nodes
and pending declarations. With replies from a majority of the map's acceptors under one map version, at least one of two
declarations sees the other, and counts its nodes as lost. A pending entry is deleted only once its coordinator reports the outcome.

The replies are not votes, so a rebooted node that awaits the dead site gives one. That is why the map's register could not be
used. An expiry of pending entries was rejected: a coordinator that applied its declaration and was then cut off returns with it.

A node of an earlier release replies but stores nothing, and checks nothing as a coordinator.

**Tests.** `TestConcurrentDeclarationsDoNotBothTakeEffect`, `TestDeclarationThatOnlyItsCoordinatorAppliedStillCounts`,
`TestNodeThatAnotherReachesIsNotDeclaredLost`.

**Cost.** One round trip, or 750 ms if a further node is down. A minority can no longer declare a loss.
