# K24: a dead acceptor stalls the last step of a removal (open)

**Found by** a model that read membership.md. `remove` waits until every acceptor has counted the segments that list the node.

**Options, rejected on paper.**

| Option | Flaw |
|---|---|
| A majority counts | An unchosen value can hide the chosen one at the member that both majorities share. |
| A majority merges the shard, and then counts | A third acceptor with an old map can complete a record that lists the node after the first has counted, while an unchosen value hides it at the second. |
| Read every register from a quorum | One round trip per segment ever stored, and a descriptor that leaves its record during the count can still be missed. |

A wrong count lets an operator erase a copy, whereas the wait stops no stream.

With two of three sites running, SIGTERM also waits for all of `drain_timeout`, because open segments have no node to move to.
A drain that ends once fewer than two other sites are usable was built, and rejected. It took 1 s, but the wait is also what keeps the other
node's quorum. With an RTMP encoder on that node, and its SIGTERM 11 s after the first, 373 of 500 frames were stored, against all 500
with the wait. Two variants, in which the encoder sent the rest at once just before that SIGTERM, lost nothing either way.

**Tests.** `TestKnownIssueRemovalFinishesWithADeadAcceptor`, `TestKnownIssueDrainTimesOutWithTwoOfThreeSites`.
