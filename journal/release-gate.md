# One upgrade path, and a minimum release

**Problem.** About 550 lines served clusters that mixed releases 1, 2 and 3, and eight known issues remained in them
(K14, K320, K465, K831, K842, K874, K1065, K1110). Every branch asked `HasOlderPeer`, which took an unheard node for a
new one and meant "below the current release". Raising that number would have applied all of them to release 3, and let
a revocation succeed without its confirmation. So they were deleted first, and older nodes are refused instead.

**Where the minimum lives.**

| Option | Result |
|---|---|
| A field of the chosen map, raised by compare-and-swap | Rejected from the source. Release 3 decodes and re-encodes maps, so a node that is rolled back just before the raise can forward that version, or propose the next, without the field. A new version also makes a bootstrapping node skip epochs (`excludeEarlierEpochs`). |
| A value that only grows, stored and spread with the map, like declarations of lost nodes | Chosen. It needs no vote. The raise reads the map from a quorum, since a node with an old disk would otherwise overlook added nodes. |
| Two phases: every node pledges on disk, then the raise | Not built. It would spare a node that is rolled back within seconds of the last upgrade from being refused. Upgrading that node again is the whole remedy. |

**A new cluster.** Version 1 of the map comes from `initial-map.yaml`, which cannot tell a new cluster from an old one.
Raising every cluster after its start would leave one with a missing node at release 3. `baton init` therefore writes
`min_release`, only with a new initial map. A used store ignores the key, so a regenerated file cuts off no running node.

**Refusal.** A field in the peer hello comes too late: a dialer sends its queued frames without waiting for the other hello,
and an older acceptor stores records without their unknown fields. The ALPN name is known before any frame, so release 4 has
its own. Releases 2 and 3 share one, and only heartbeats tell them apart. Until its first heartbeat, a node of release 2 can
therefore still receive messages while the minimum is 3; nothing that it sends counts.

**Rollback.** The store's format number rises with the minimum. All three releases compare it, and refuse to start.

**What failed.** On real processes, a node that came back with an old disk was ready with the minimum 3 until the next gossip:
the others had still refused it when they sent the map notice of the new connection. A node now answers any notice with a lower minimum.

**The client.** Its fake node spoke only `baton.v1`, which no supported node selects. On `baton.v2` two things in the fake were wrong:
its uplink limit applied per connection, so the pool delivered 1 MB in 5 s instead of 20 s, and it sent `Ended` on one connection, which the pool could close.

**Checked** on real processes: three rolling upgrades from 3028b0d under load and faults (3, 5 and 8 nodes, no violation), the offline
upgrade from each release, and each release's refusal by name, before and after the raise.

## Release 5: no mixed cluster with release 3

**Problem.** Three open bugs existed only in a cluster that mixed 0.3 and 0.4: a `declare-lost` through a node of 0.3 could destroy a last copy, an end that such a node
served discarded direct input (K1063), and a short first connection lost its anchor (K1302). The code for that mix was deleted: the writer of anchors, eleven tests
of the release, two ignored messages, and three exemptions of the promise check, which now holds an upgrade to the same rules as any other run.

**How to refuse a rolling upgrade from a minimum below 4.**

| Option | Result |
|---|---|
| Refuse a store of format 1 at the start, unless a marker adopts it | Rejected: the upgrade with all nodes stopped would need a new step, and so would a node with an empty disk or a backup. |
| Exit on meeting a node of 0.3 | Rejected: one forgotten node would stop every upgraded one. |
| Raise the minimum to 4 on hearing a second site of release 5 | Rejected: it breaks U1, from which follows that a store of 0.1 or 0.2 is foreign once the minimum is 4. |
| Write timed chunks at once | Rejected: the store keeps format 1, so 0.3 would open it after a rollback and take those chunks for damage. |
| Start, but fail `/readyz` and take no session below the minimum 4 (U4) | Chosen. The runbook and the playbook stop at the first site, and its stores are unchanged in format. |

**Cost.** An upgrade with all nodes stopped takes no session until every node has started or is declared lost. Reads work meanwhile.

**Tests.** `TestClusterBelowRelease4TakesNoSession`, with a mutant. The tests of the readers of anchors wrote their data with the deleted writer; they now convert a recorded stream to that format.
