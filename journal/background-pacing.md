# What a recovery costs

## Problem

On 600 nodes, a region's return caused 2,800 moves and as many late resumes as its loss, and the restart of a city did the same. Repair was limited
only while a node was absent, and yielded only while one was unreachable, so both limits ended in the second in which all deferred work became possible.

The load model counted the messages by type and second, on 120 nodes with 2,400 streams. A region is cut off for 20 s, and a city restarts 12 s after its return.

| Messages per second | 702b67e3 | With pacing |
|---|---|---|
| Lease and repair, in the worst of the 8 s after the return | 34,100 | 10,200 |
| The same, to the busiest node | 1,906 | 492 |
| In the worst of the 3 s after the restart | 34,900 | 12,100 |
| In the worst later second, in which sessions also return home | 22,700 | 21,000 |
| Reads of the 24 cut-off nodes, which retried their expiries | 10,000 to 19,700 | Under 240 |
| Their requests for anti-entropy | 615 | Under 240 |

The work itself is necessary: each segment that was sealed during the outage needs an inspection, a copy and a confirmation.

## One pacer per kind of job

`peers.Pacer` starts 3 lease rounds per second, adds 3 each second while this node and the job's acceptors are on time, and returns to 3 when one is delayed.

- **It starts slowly,** because a delay is known only after the work has arrived, and all coordinators begin together.
- **The rates scale with the load:** they are higher in proportion below 64 open segments, and unlimited without any. An idle cluster repairs as before.
- **The least rate grows until no job waits.** A fixed one could stay below the rate of new seals for as long as one node is slow. The figures below are of a rule that [starved](bugs/k2022-paced-work-starves.md) the lower priorities.
- **Not paced** is what has a deadline or a risk: a segment with one copy or one region, a deletion, an elapsed reconnect window, a first expiry, and a scan for a change of membership.
- **Nothing starts without a reachable majority,** since its retransmissions would arrive together at the return.
- Catch-up is not paced, because takeovers wait for its votes. Anti-entropy has one page in flight per peer. Uploads have their own slots.

## Each change

The test has 15 nodes on packets with 50 streams each, four of which run a fifth to a seventh of the time. The figures are the handoffs in the 11 s after a region's return,
one per run, on a machine with a load average of 70 to 190. Each row adds to the one before. The slow nodes are at their limit, so single runs vary widely.

| Build | A fifth | A sixth | A seventh |
|---|---|---|---|
| 702b67e3 | 112 | | |
| A pacer from 8 rounds per second | 22 | 182, 301 | |
| From 3; no round without a majority; redials spread | | 55 | |
| Idle connections to a returned peer 100 ms apart | 1, 0, 0 | 0, 0, 1 | 2, 81, 53, 16 |

The whole test allows 75 handoffs at each of the three speeds. It passed in 2 of 5 runs of earlier builds with all these changes, 4 of 5 at d377db22, and 4 of 9 at aae9ae28, at load averages of 90 to 330. One more run
had no result, and six of the passes omitted a speed at which the nodes were late before the return. **So the goal of 5 in 5 is missed on a busy machine.** The failures had 77 to 236 handoffs. In two traced ones the slow nodes got only about 150 background messages per second. In several other runs they fell behind before
the return, so the machine's load explains a part. Whether the later commits explain the rest was not established.

On 32 cores that ran only four such tests, 82328a2c passed 6 of 6 runs at all three speeds. Of the 18 returns, 14 had no handoff, and the others 1, 5, 7 and 59. The worst ack delay was 372 to 767 ms, and 1,409 ms in the last of those.
Three runs without a return, at a fifth, had no handoff and 291 to 524 ms. On a second such machine, 21b13ca5 failed 3 of 3, with 147, 237 and 304 handoffs and 2.3 to 3.5 s.
On a third, 4c002e09 passed once at a sixth and a seventh, with 45 and 0 handoffs. In two more runs the host withheld 316 and 1,482 CPU seconds, and the nodes were late before the return.

On 600 nodes at ce4e4e1a, a node made under 7 inspections per second after the return. Its machine was at its limit of 24,000 packets per second, and the handshakes of the control mesh, 13% of the nodes' CPU time,
displaced 15 to 20% of the media for 3 s. The ack delay's p99 rose from 2.4 to 5 s. The run had 547,000 dials, against 672,000 for 21b13ca5 on other machines.

**Wrong guesses:**

- That idle connections 500 ms apart would do better than 100 ms. One run had 113 handoffs, and the same rise of the CPU time per append.
- That repair was the whole cost. In the third row the worst second had almost no background message. Each slow node made about 70 TLS handshakes for the idle lanes to and from three returned peers.
- That the audits of new seals should be paced too. That split their batches, and cost 2.5 messages and 1.3 synced writes per takeover. "Keep the audits of new seals in their batches" removed it.
- That most rolls are needless. Of the model's 1,400 rolls, 494 are attempts of the cut-off owners, and the rest is about one for each stream with a replica in the region.

## Audits

Only a read of every index entry shows that a copy has no gap, so the first audit still does that. A storm of 3,900 takeovers caused 41,000 lookups, several for each copy.
The store now remembers the contiguous range for 5 minutes, and forgets it when an entry of the segment is removed. It uses no such range while it knows of any damage. The gain was not profiled.

## Dials

| Change | Effect |
|---|---|
| The backoff after a first failure grows with the number of failed peers | A lost region of 120 nodes is redialed under 20 times per second from the start, also if it refuses the dials |
| Each site has an equal share of the budget | One failed route beside a lost region is redialed within 0.7 s, not 12 s (K1672) |
| After a recovery, redials are spread at 40 per second | Few pairs dial each other at once. **Cost:** 120 nodes reconnect within 3 s, not at once |
| An unreachable peer gets a ping every 2 s at 600 nodes, not twice a second | A quarter of the stale pings and pongs at a return, or after a pause |

These single effects are computed or from unit tests: the load model has no redials. TLS resumption was not built. It saves about 30% of a handshake, and would need rotating ticket keys.

## Work that 0.5 added

| Work | With the number of nodes | After a fault |
|---|---|---|
| The uptime counter | **Each confirmation read it, from the same five acceptors.** A node now leaves 2 ms per node of the map between reads, so they get 500 per second at most. With 40 busy nodes they got 1,989 | Paced with the confirmations |
| The check of the archive's owner | One listing per node and 10 s during an outage | All nodes list in the same second |
| The archive's audit | 10 requests per second and coordinator | Unchanged |
| Checks of last copies | Four per coordinator and disk | Only for a declaration |
| Missed boots; a quorum read per status | Constant | Constant |
| A node's first direct session, and the end of its last | One ping to each node | Once per node that had none |

This table is from the code, except for the uptime counter.
