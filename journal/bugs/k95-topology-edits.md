# K95: `baton init` printed edits that it ignored

**Found by** an independent tester (a model). A corrected region and URL were printed, but the cluster used the old ones.

**Cause.** The initial map is never replaced, and nothing compared it with the topology.

**Fix.** `baton init`, `config check` and `cluster add` refuse such a difference, and say how to apply it before the first start.
`baton init` also names the nodes that only one of the two has. Applying the edit was rejected: the command cannot know whether a
node has started, and two initial maps have quorums that do not intersect.

**Test.** `TestTopologyCannotChangeANodeOfTheInitialMap`. **Cost:** none.
