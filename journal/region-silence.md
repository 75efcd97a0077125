# A region's silence is reported after one tick

## Problem

A client leaves its owner after 220 ms of silence, if its standby has lost the owner too. The standby needed 150 to 200 ms, and its notice
60 more, so the notice decided: clients left 310 ms after their last ack. A stream below 256 kbps waited 420 ms, even with an ack every 100 ms.

A lower threshold for one owner would move clients at every stall of 130 ms, which shared hosts have several times per second.

## Choice

Hosts stall independently. A standby that watches owners in two sites of a region therefore reports them as silent after one tick of 50 ms
in which no node of that region has sent it a message, while the other regions kept half their usual rate. It withdraws the notice at the region's next message.
The client's 220 ms still decide, so this needs no new frame, works with every client, and starts nothing on the node. Readers keep the later notice, because
theirs cannot be withdrawn. A silence that ends raises the threshold above its length for 30 s.

A stream with at least one chunk per 150 ms is no longer `sparse`. Its acks are its heartbeats, so that costs no frame.

These are the moved streams' worst ack delays in the load model, as means of 8 seeds, in ms.

| Scenario | Before: p50, p90, p99 | After | The client leaves, p50 |
|---|---|---|---|
| Reference storm | 733, 839, 1,108 | 639, 720, **1,195** | 284 → 206 |
| 600 kbps on crowded hosts | 856, 1,099, 1,318 | 785, 1,012, 1,180 | 298 → 228 |
| 200 kbps on crowded hosts, both changes | 888, 1,046, 1,140 | 727, 864, 962 | 401 → 237 |
| 1 Mbps on noisy hosts | 670, 749, 866 | 586, 674, 789 | 274 → 197 |

In the reference storm the median seed's p99 fell from 1,048 to 874. The worst seed's rose from 1,721 to 3,061, on a full uplink.

On packets, with 15 nodes and 200 moved streams of 600 kbps, clients left after 221 ms in place of 296 at p50. The worst ack delay was 663 at p50 and 773 at p99, against 752 and 950, in one pair.

## Cost

Where all hosts of a region stall together by chance, clients leave at a stall of about 150 ms in place of 250. The crowded scenario has three hosts per region, which lose up to half of their time.
These are the handoffs of its 2,010 streams before the fault.

| Variant | Handoffs | Moved p99 |
|---|---|---|
| None, in 6 s | 1 | 1,318 |
| Only the owners and replica candidates count as the region, and a suspicion lasts until the owner's own message | 27 | 1,171 |
| And the standby must have heard a third region in two ticks | 25 | 1,171 |
| And any of those nodes ends the suspicion | 22 | 1,192 |
| And three sites must be silent | 11 | 1,235 |
| Every node of the region counts, and ended silences raise the threshold, in 8 s | 15 | 1,180 |
| **And the other regions must keep half their rate**; the median seed has 2 | 12 | 1,178 |

**Wrong guess:** the standby's own stalls caused those handoffs. The third row shows that they did not. The noisy scenario, with six hosts per region, has 39 handoffs with and without the change.

At first any message from a third region sufficed. When all uplinks shrank to 5%, some messages still arrived, and the median seed had 307 handoffs in place of 225.
The reply margin rises too late to prevent that. With the rule of the last row it has 246.

A standby with owners in only one site of the region gains nothing. That is common below about 20 streams per node.

## Not built

| Option | Why not |
|---|---|
| The standby sends `Prepare` and the fence at its suspicion | It would hide one round, but a regional silence of 100 ms would then cost every owner its lease. With a threshold that is as safe as the client's, it precedes the `Hello` by only 40 ms. |
| A promise and a fence that the standby can withdraw | Promises merge by their maximum (L5), so a withdrawal needs another register format. |
| One round that is conditional on the stored revision | A later majority could see that record at one acceptor and the owner's next version at another, and either may be chosen. |
| Acks for the bytes below the cut, before the proposal | An owner's roll that only a minority has accepted may still seal below them (S5). |
| Ping the region's other nodes only after a second of silence | On 600 nodes, packets to the lost region were about 12% of a neighbor's in the first second. But its nodes then become replica candidates in turn: a prototype raised the dials from 28 to 46 per node in the model's storm on 180 nodes. |
| A new session's `Prepare` during the round trip of its `Session` frame | It saves 40 to 60 ms of 570. A client that only checks its token would leave a promise, which makes the later start back off. |
| Early data for a new session | It would save up to the last 140 ms of a start, and 280 at p99. A client that loses its first `Resume` must then learn the session's start, also after a crash, and whether a refused session ever began. |

## On 600 nodes

In one run at 600 kbps, clients left after 251 ms at p50 and 382 at p99, against 312 and 447 for 0.4 on other machines. The worst ack delay was higher all the same: 968 and 2,714, against 893 and 1,670.
The slowest 1% waited 366 ms for the fence and 1,162 for the first commit, on machines whose tunnels passed up to 58,000 packets per second. A fence needs the one other replica that survives, so no majority hides that machine.
