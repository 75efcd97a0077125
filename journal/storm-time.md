# Where a storm's time goes

**Question for separate machines:** with 600 nodes and 40,200 streams, in which phase of a handoff do the typical stream and the slowest 1% spend their time, and are
the machines busy or waiting meanwhile? One machine with 32 cores carries neither 600 nodes nor their traffic, and the load model has no slow hosts unless it is told to.

## Method

The full job is 600 servers with 67 streams of 6 Mbps each. That needs about 6,000 cores of the available machines, whose limit is 2,048. So **all 600 nodes and
40,200 streams ran, but at 1 Mbps and with four nodes per machine**: 150 servers of 8 cores and 100 load machines of 6. Chunks are 100 ms apart at any bitrate, so
the numbers of messages, takeovers and connections are those of the full job. Round trips between regions are 40 to 120 ms, and clients have 40 ms more. The MTU is 60,000.
One region's 120 nodes are cut off silently, which reaches the machines over about 300 ms. Its 8,040 streams move.

Client times come from the report's `traces`, and takeover states from the nodes' debug log. Machine figures are from `/proc`, five times a second.

**The limit** is about 400 ms for a worst ack delay: a chunk that leaves the client one commit (140) before the outage must wait for the outage to be noticed at a node 80 away
(40, and at least one heartbeat of 50), for the notice and the resend (120, which begins within that time if the client resends on suspicion), for a fence and a second copy in one round trip
(40 to 100), and for the ack (60). With a notice before the resend and two lease rounds, as at 17ebdf7, the floor is 760.

## At 17ebdf7

One valid run without a violation. The moved streams' worst ack delay was **1,274 ms at p50 and 4,208 at p99: 3 and 10 times the limit.**

| Phase ends, in ms after the old owner's last ack | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| The client gives up the old owner | 535 | 666 | 888 | 9,336 |
| `Resume` arrives | 1,058 | 1,493 | 2,403 | 9,663 |
| The first new ack arrives | 1,156 | 1,870 | 2,819 | 9,691 |
| The stream's worst ack arrives | 1,353 | 11,732 | 25,787 | 38,546 |
| **Durations** | | | | |
| Prepare | 141 | 209 | 300 | 493 |
| Waiting for the fence after that | 5 | 163 | 808 | 1,323 |
| Reading a tail | 0 | 0 | 135 | 706 |
| Writing a tail | 0 | 120 | 770 | 1,554 |
| Propose | 150 | 219 | 317 | 639 |
| From `Resume` to the first ack | 47 | 493 | 922 | 1,931 |
| Worst ack delay, by stream | 1,274 | 2,161 | 4,208 | 8,087 |
| The same, by each machine's worst stream | 2,002 | 3,422 | 8,087 | 8,087 |

| Servers of the two neighboring regions, in the first 1.2 s | Median | Highest |
|---|---|---|
| Computing: share of 8 cores, of which Baton has 59% and the network's tunnels 20% | 49% | 58% |
| Withheld by the host | 17% | 69% |
| Idle | 33% | 55% |
| Time in which a runnable thread waits for a CPU | 36% | 52% |
| Sending, in Gbit/s; a machine can send about 1.2 | 0.70 | 1.07 |
| Time in which the disk is busy; syncs take 1 to 9 ms | 38% | 70% |

**The typical stream waits**, for the detection (535) and for five one-way trips and two lease rounds (520). **The slowest were last because of the load policy.** All 80 had their worst
ack seconds after their takeover, on two machines. Partners have the same index in each region, so five nodes form a cell. A node on a starved host sent all its streams to
one partner on a healthy host, which went from 65 to 240 streams, became late, and sent them on. In all there were 11,832 advised moves and 73,406 rolls.

A run at 1.5 Mbps collapsed before its fault: streams that had been told to move were refused, and waited 25 s. Its audit was cut off on 71 load machines, so it has no verdict.

**Question for 15 servers:** why does the standby's notice take 310 to 700 ms, against 300 in the model? The local machine's own delays hide that.
A tenth of the cluster, with the same load per machine, gave 755 at p50 and 957 at p99. Clients gave up their owner after 269, and no standby had a reply margin, which was the first guess.
At 600 nodes the time of the notice depended on the standby's machine, within 25 ms, and hardly on the owner. So the cut probably reached the lost machines first, and the others
kept hearing them for 250 to 450 ms. About 265 of the 535 are then the method's, and later runs cut the lost machines' own traffic at one instant.

**Question for 30 servers:** do the early takeover, the limited moves and the new data path help on machines whose hosts withhold CPU time, at 6 Mbps and at the load per machine that collapsed above?
The model shows no cascade with or without the fix.

**Question for 30 servers, again:** with the uplink pacer, does the storm beat e548b14 in each pair, and does the early takeover gain 50 ms at p99? Local runs on packets vary by more than that.

**Question for 600 nodes, again:** are the cascade and the collapse at 1.5 Mbps gone at full size, and where does the time go now? The slowest machines of 120 decided the first run, and 30 have too few of them.
