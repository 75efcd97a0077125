# Membership changes

## Problem

A shard cannot vote from the moment its old group retires until the new one has its state. That
window must stay well below the 2 s of a resume, a node may die during a change, and a lost node
must be declarable while the map's own register has no quorum.

## Who drives a change

A command that drives each step leaves shards half moved when its terminal closes, and a leader needs
an election. Chosen: a command edits only the node list, and every acceptor of the map's register
derives the next step from the map and proposes it by compare-and-swap. There is no other state, so
there is nothing to resume. It also allows a second edit during a move, which is needed to replace a
node that dies in one; each shard still has one move at a time.

Wrong guess: that a chosen map always spreads, because a failed command is repeated. The simulator
found a command that succeeded, lost its broadcast, and then lost its node's disk. The drain took
effect only at the next command. Acceptors now compare their map register with their map every 4 s.

## Keeping the window short

- The map lists each shard's group with its own generation. With one version for all shards, adding
  one node of 600 would restart the incarnations of all 256. A map of 600 nodes is 50 KB and takes
  18 ms to plan.
- New members prefetch the shard first, so the handover walks only the changes since.
- Every member of a new group starts empty, and L5 then needs *all* other members: one dead node would
  block the shard after its old group had retired. The map therefore records the boot ID that each
  member had before the group existed. That boot cannot have forgotten a vote in it, and skips L5.

With all five acceptors of every shard replaced in two changes, 100 takeovers per second and 120 ms
between all simulated nodes, the slowest Prepare plus Accept took 844 ms (two round trips are 240 ms),
and no round timed out. Holding requests at an acceptor until its handover ends would save at most
one retransmission interval of 200 ms, so it was not built.

## Lost nodes

A declaration through the map's register would wait for the quorum that it is meant to restore.
Declarations are a grow-only set instead, gossiped with the map. They commute with every other change,
since no node returns from that state, and the next map version includes them.

## When a node can be removed

Three simpler checks for "no segment lists it" were rejected on paper:

| Check | Flaw |
|---|---|
| Every acceptor's local registers are clean | An acceptor that missed a swap lists the node forever. |
| A majority is clean | At the one member shared with a chosen value's majority, an unchosen value can hide it. |
| Clean at one time | A paused owner with an old map can then commit a segment on two nodes that are being removed. |

So every acceptor scans its registers, a local reference counts only if a quorum read confirms it, and
acceptors decline new segments on a node marked for removal. The cost is that the last step of a
removal waits for a dead acceptor to return or be declared lost. That still missed an unchosen value
that catch-up had copied to all of them, so the scan also confirms each value that has a higher promise.

## Evidence

`TestChangesUnderRandomFaults` replaces every node under takeovers, message loss, partitions, pauses,
and old and empty disks. 1,500 seeds had no lost record, no epoch with two winners and no stuck change.
