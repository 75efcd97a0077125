# K443: `baton init` accepted edits of an added node

**Found by** an independent tester (a model). A changed region and ports of a node from `cluster add` were accepted and printed. The map kept the
old ones, so after a restart nothing listened at the node's `client_url`.

**Cause.** The fix of K95 compared the topology only with the initial map, and nothing in `cluster/` described later nodes.

**Fix.** `cluster add` stores each entry that the cluster has accepted in `cluster/added/`, and the same comparison reads it. Asking the cluster
was rejected, because `baton init` renews certificates without one. So was recording a node when `baton init` first sees it: that entry may already be edited.

**Test.** `TestTopologyCannotChangeAnAddedNode`.

**Cost.** A node that an earlier release added is compared only after its `cluster add` is repeated.
