# K24: a dead acceptor stalled the last step of a removal

**Found by** a model that read membership.md. `drain` and `remove` waited until every acceptor had counted the segments that list the node.

| Option | Result |
|---|---|
| A majority counts | Unsafe: an unchosen value can hide the chosen one at the member that both majorities share. |
| A majority merges the shard, and then counts | Unsafe: its members may hold different unchosen values, and the silent one a value between them. |
| Read every register from a quorum | One round trip per segment ever stored, and a descriptor that leaves its record during the count is missed. |
| Scan a majority in pages, in reverse order | Chosen. |

**Fix.** Once its local count is 0, one member of each shard with a silent acceptor scans that shard at a majority that has the current map.
L3 confirms each value, or the scan resolves it. A record precedes its descriptors, so one that moves is still ahead. Acceptors that reply count as before.

**Limit.** A proposal that only the silent acceptor has taken is not counted. It has acked nothing. If a takeover adopts it, the removed node counts as lost.

**Tests.** `TestRemovalFinishesWithADeadAcceptor`, `TestDrainHasSegmentCountsWithADeadAcceptor`, `TestUnchosenRecordHidesNoSegmentFromAMajority`
(two mutants), `TestQuorumScanListsARecordBeforeEachOfItsDescriptors`, `TestQuorumScanNeedsAMajorityWithItsMap`.

**Cost.** With a silent acceptor, the end of a drain and of a removal each transfer its shards' registers, at 128 per round trip.

## SIGTERM with two of three sites (left as it is)

With two of three sites running, SIGTERM also waits for all of `drain_timeout`, because open segments have no node to move to.
A drain that ends once fewer than two other sites are usable was built, and rejected. It took 1 s, but the wait is also what keeps the other
node's quorum. With an RTMP encoder on that node, and its SIGTERM 11 s after the first, 373 of 500 frames were stored, against all 500
with the wait. Two variants, in which the encoder sent the rest at once just before that SIGTERM, lost nothing either way.

Ending the wait once all received input is committed was not built, because waiting helps then too: the third site may return. With a chunk
every 200 ms, each acked before the next, that site started 6 s after the SIGTERM. In three runs the drain ended after 7.1 to 7.7 s, and no ack
took over 0.18 s. An earlier exit would have left no quorum until that start.

The wait lasts only while the exit would stop a stream. With real nodes in three sites, one of them killed, and `drain_timeout: 15s`, in single runs:

| The only stream | SIGTERM took |
|---|---|
| Ends or disconnects 3 s after the signal, on the other node; or disconnects then, on the stopping one | 3.2 s |
| Belonged to the killed node, whose lease must expire | 7.1 s |
| Has disconnected, and both running nodes get the signal | 1.0 s |
| Stays connected | 15.1 s |

So any shorter wait takes the quorum from a connected publisher sooner, and `drain_timeout` is the operator's limit for that.

**Test.** `TestKnownIssueDrainTimesOutWithTwoOfThreeSites`.
