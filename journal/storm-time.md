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

## At 30 servers

**Question for 30 servers:** do the early takeover, the limited moves and the new data path help on machines whose hosts withhold CPU time, at 6 Mbps and at the load per machine that collapsed above?
The model shows no cascade with or without the fix.

At f9524bbd, 120 nodes at 1.5 Mbps did not collapse: 889 at p50 and 1,675 at p99. At 6 Mbps the p99 was 2,005 with the early takeover and 1,866 without, against 1,565 for 17ebdf7, in
single runs. The next run's reset cut off the last one's audit, so it has no verdict. The slowest streams came in groups of 20 to 80 on one owner whose uplink was full, up to seconds after their handoff.

**Question for 30 servers, again:** with the uplink pacer, does the storm beat e548b14 in each pair, and does the early takeover gain 50 ms at p99? Local runs on packets vary by more than that.

At 70b73d43 it beats e548b14 in each pair, twice narrowly: 1,149, 1,231 and 1,172 against 2,489, 1,367 and 1,216. The neighbors' p99 was 907, 1,133 and 1,444 against 2,423, 845 and 872.
The early takeover does not gain at p99.
The pacer came with other changes, so its own gain on machines is not known. This is the run with the median p99, of **799 at p50 and 1,172 at p99: 2 and 3 times the limit.**

| Phase ends, in ms after the old owner's last ack | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| The client gives up the old owner | 323 | 372 | 406 | 422 |
| `Resume` arrives | 746 | 939 | 1,083 | 1,516 |
| The first new ack arrives | 775 | 959 | 1,200 | 1,526 |
| Worst ack delay, by each machine's worst stream | 993 | 1,249 | 1,577 | 1,577 |

In the first 1.2 s the median neighbor computed for 31% of its cores' time, lost 5% to its host and was idle for 60%. It sent 0.95 Gbit/s, and its disk was busy for 17%. So the streams mostly wait for
round trips: 106 in `Prepare`, 107 in the proposal and about 200 between client and node. The four slowest also wrote a tail (114 at the mean), and spent 250 to 600 more outside the takeover, on
the client's connection, probably behind their keyframe.

## At ca5a2241, at full size

**Question for 600 nodes, again:** are the cascade and the collapse at 1.5 Mbps gone at full size, and where does the time go now? The slowest machines of 120 decided the first run, and 30 have too few of them.

Both runs were valid, without a violation, on other machines than the first. At 1 Mbps the worst ack delay was **1,708 ms at p50 and 5,819 at p99: 4 and 15 times the limit, and worse than before.**

| Phase ends, in ms after the old owner's last ack | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| The client gives up the old owner | 319 | 384 | 525 | 1,256 |
| `Resume` arrives | 1,111 | 2,278 | 3,732 | 5,036 |
| The first new ack arrives | 1,467 | 3,038 | 4,169 | 5,072 |
| The stream's worst ack arrives | 2,110 | 5,988 | 16,577 | 27,218 |
| **Durations** | | | | |
| Prepare | 178 | 319 | 700 | 1,645 |
| Waiting for the fence after that | 45 | 365 | 1,062 | 1,887 |
| Reading a tail | 0 | 0 | 105 | 2,250 |
| Writing a tail | 0 | 906 | 2,123 | 3,074 |
| Propose | 175 | 337 | 728 | 1,359 |
| From `Resume` to the first ack | 141 | 992 | 2,030 | 3,225 |
| Worst ack delay, by stream | 1,707 | 3,675 | 5,818 | 9,707 |
| The same, by each machine's worst stream | 2,395 | 5,250 | 9,707 | 9,707 |

| Servers of the two neighboring regions, in the first 1.2 s | Median | Highest |
|---|---|---|
| Computing: share of 8 cores, of which Baton has 61% and the network's tunnels 21% | 49% | 60% |
| Withheld by the host | 20% | 67% |
| Idle | 30% | 57% |
| Time in which a runnable thread waits for a CPU | 37% | 54% |
| Sending, in Gbit/s; 0.60 before the fault | 0.46 | 0.85 |
| Time in which the disk is busy | 40% | 67% |

Every round trip took longer, the lease rounds too, and whole nodes were 2 to 6 s late from the fault on. The slowest 1% were on five machines. Four of those took over 210 to 360 streams each, against a mean of 134 in the
two regions, and the fifth lost over half of its CPU time. A machine sends about 100,000 TCP segments per second, and its tunnel process then takes 0.8 to 0.9 cores at any bitrate. So the likely limit is
that process. The segments are [mostly its own](standby-cost.md). At 1.5 Mbps all streams finished, with a p99 of 12.8 s, and 7,170 connections were refused. The nodes were ready after 5 to 8 s instead of 25.

**Question for 300 nodes:** the second run at full size was worse than the first. Is that the code, or the sharper cut and other hosts? Only alternating runs on one large cluster can tell.

These runs alternated on 75 servers, at 1 Mbps. The hosts withheld 0.8 cores from the median server. All were valid, without a violation.

| Commit, in order | Moved p50 | Moved p99 | Neighbors' p99 | Handoffs of neighbors; of distant streams | Rolls |
|---|---|---|---|---|---|
| ca5a2241 | 789 | 1,224 | 1,144 | 432; 56 | 11,113 |
| 17ebdf7 | 762 | 1,226 | 765 | 15; 578 | 15,330 |
| f9524bbd, before the pacer | 780 | 1,294 | 1,358 | 417; 133 | 20,668 |
| ca5a2241 | 803 | 2,666 | 2,010 | 526; 66 | 12,133 |
| 17ebdf7 | 759 | 1,135 | 1,061 | 84; 25 | 10,845 |

So the hosts or the size explain most of the full-size figures. The first guess for the rest was that a starved node now ejects itself during a storm too. **That was wrong.** In each run, 70 to 91% of the further handoffs
left hosts that withheld over four of eight cores, and the runs differ in which region had such hosts. The p99 of 2,666 is 258 streams whose standbys were on three of them; the first run had none there.
The real loss is 30 ms at p50 and 40 to 100 at p90 on healthy hosts, from [tails that trailing third copies leave](uplink-pacing.md#a-burst-that-covers-one-batch).

## Release 0.4 on 30 servers

**Question for 30 servers:** with the pacer's longer burst and standbys chosen by delay, do fewer takeovers write a tail on machines with four nodes each, and what is this release's p99 at 6 Mbps?
The model has no flushes, and one machine carries neither 2,010 streams of 6 Mbps nor hosts that are slow independently.

All runs were valid, without a violation. A first attempt started the load before the nodes and gave nothing, so only one pair compares the two commits.

| Run, in order | Moved p50 | Moved p99 | Moved max | Neighbors' p99 | Tails written | Advised moves |
|---|---|---|---|---|---|---|
| 35fd8b38, 6 Mbps, 134 moved streams per load machine | 971 | 1,660 | 2,003 | 2,670 | 193 | 9 |
| 35fd8b38, 120 nodes at 1 Mbps | 825 | 1,104 | 1,275 | 652 | 420 | 264 |
| 94135995, the same | 833 | 1,306 | 1,462 | 925 | 107 | 38 |
| 35fd8b38, 6 Mbps, 100 moved streams per load machine | 814 | 1,225 | 2,364 | 777 | 137 | 2 |
| Again | 755 | 1,087 | 1,234 | 663 | 150 | 7 |
| Again | 739 | 1,148 | 2,008 | 640 | 22 | 15 |

**Fewer tails are not shown.** Most advised moves write one, and the rest vary with the hosts. The pair's gain of 200 ms is a single pair. The neighbors of the first run had a load machine that lost 3.8 of its 6 cores.
The last run has the median p99: **739 at p50 and 1,148 at p99, or 1.8 and 2.9 times the limit.**

| Phase ends, in ms after the old owner's last ack | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| The client gives up the old owner | 308 | 359 | 377 | 384 |
| `Resume` arrives | 692 | 830 | 1,089 | 1,964 |
| The first new ack arrives | 720 | 863 | 1,124 | 2,208 |
| Worst ack delay, by each machine's worst stream | 950 | 1,212 | 2,007 | 2,007 |
| **Durations** | | | | |
| Prepare | 105 | 120 | 157 | 169 |
| Writing a tail | 0 | 0 | 148 | 215 |
| Propose | 106 | 124 | 164 | 192 |

In the first 1.2 s the median neighbor computed for 29% of its cores' time, lost 5% to its host and was idle for 59%. It sent 0.92 Gbit/s, and its disk was busy for 16%.
**The slowest waited between client and node.** That took about 150 ms for the typical stream and 450 to 550 for the slowest, whose takeovers were as fast as any. It was the largest excess of 105 of the
slowest 123 streams of the three runs. The likely cause is the method: 100 clients share a load machine that can send 1.2 Gbit/s, and resend 30 MB at once. With 134 the p99 was 500 ms higher. A run with fewer was not made.
Two streams of 1,206 took over 2 s. For each, one node finished a takeover after 0.8 to 0.9 s, but the client resumed at another.

## What stands in the way

| Obstacle | Measurement | Not built |
|---|---|---|
| Resends that share an uplink with other clients' `Hello`s | 300 to 400 ms of the slowest streams on 30 servers | A run with a load machine per 30 moved streams |
| Detection and five one-way trips | 310 ms and 360 ms of a typical 740 | A [successor segment](early-takeover.md), whose bound is 50 to 100 ms |
| A tail before the proposal | 5 to 35% of takeovers, 50 to 150 ms each | [Writing it during the proposal](rebuilt-tails.md#what-remains) |
| A standby or replica on a starved host | The slowest machines' streams are 2 to 4 times as late as the median machine's. [A standby's cost](standby-cost.md) gains 20% in the model, and has not run on 600 nodes. | A second standby, or hedged appends |
| Cost per chunk, not per byte | 67 streams of 1 Mbps take 0.4 cores, and of 6 Mbps 0.7 | One append and one ack message per peer and tick |

## After the fixes for lost video

**Question for 30 servers:** the fixes up to 702b67e3 added background work and disk rules that ran only on one machine. Do they cost anything in the storm or under compound faults,
and what does a node's profile show in those seconds, on machines whose hosts are slow independently? One machine carries neither 150 nodes nor 10,000 streams.

They cost nothing that one pair shows. Under compound faults on 150 nodes, the moved streams' p99 was 1,959 against 1,991 for 21b13ca5, with 3,515 and 3,541 advised moves, and 7.6 and 7.5 streams per core.
Both had a read that lagged by 8.4 s, with the same worst delay to the millisecond, which pointed to [a fixed timeout](bugs/k1822-reader-without-a-response.md). The storm alone gave 1,216 on 150 nodes at 600 kbps.
At 6 Mbps it gave 2,092: the median neighbor lost 1.6 cores to its host, third copies lagged by over 10 s, and the slowest takeovers spent 770 ms on their tail.
A stream's start took 560 to 580 at p50 and 1,100 at p99, so it alone misses the 700 of the streams that do not move. A quarter to a third of a node's profile is system calls, and no other function has over 5%.

**Question for 600 nodes:** with the event queue, the limited moves and the paced repair, are the late resumes and the 20,000 moves of the compound faults gone, and what decides the storm's p99 now?
At 150 nodes the compound faults have a third of the delay and no cascade, even in 0.4, so only the full size can tell.

**At ce4e4e1a both runs were worse than those of 0.4 on other machines.** The storm gave 968 at p50 and 2,714 at p99. The compound faults gave 2,590 and 7,031, with 26,570 advised moves and 111,000 rolls.
That run has no verdict: a fixed schedule reset the nodes during its audit, so 77 streams were unread, each with a certificate error of the next cluster. The same mistake voided the run of 21b13ca5 that was to follow.

The neighbors had 1.3 idle cores, but their tunnels stayed at 23,000 to 25,000 packets per second each way from the storm on, and carried fewer bytes than before it. 11,000 of those packets were the clients'.
Two changes were corrected on suspicion: a shorter batch interval on busy hosts, and third copies that took a real queue for CPU delay.

**Question for 150 nodes:** that run was worse than those of 0.4, on other machines, and its tunnels were at their limit of packets. Is it the code, and which change? With 84 streams per node,
the neighbors of 30 servers reach the same rate.

No regression showed, so nothing was bisected. 5f1c3b6c has neither correction. The pairs ran in opposite orders, and all runs were valid, without a violation. Two or three of the 12 neighbors lost over three cores.

| 150 nodes at 300 kbps | Commit | Moved p50; p99 | Neighbors' p99 | Distant p99 | Neighbors' starts, p99 | Advised moves | Rolls |
|---|---|---|---|---|---|---|---|
| 84 streams each, with drops and readers | 21b13ca5 | 1,172; 2,711 | 2,447 | 2,424 | 1,650 | 3,208 | 11,991 |
| | 5f1c3b6c | 933; 2,358 | 1,891 | 1,338 | 1,805 | 1,521 | 7,798 |
| 105 streams each | 21b13ca5 | 1,133; 3,657 | 3,011 | 2,626 | 1,324 | 3,682 | 15,857 |
| | 5f1c3b6c | 818; 2,359 | 2,720 | 1,184 | 1,930 | 1,769 | 7,109 |

The neighbors' starts were later in both pairs. That was not traced; a starved node now sheds its sessions later.

**Question for 600 nodes, again:** beside 21b13ca5 on the same machines, what do the storm and the compound faults cost now? The run above left open whether its machines or the size made it slow.

[The benchmarks](../docs/benchmarks.md#regional-storm-on-separate-machines) have the result, at 945c75a0. **The compound faults no longer collapse, and the storm's p99 has not improved.**
21b13ca5 collapsed on these machines: its acks stayed over 5 s late at p99 for 24 s. So the run at ce4e4e1a was probably no regression, but it had no control.
One more storm polled the peers at stretched intervals too, as before 4dc7dd9e. It had 19.2 streams per core against 18.3 and 17.7, and a p99 of 2,185, within the spread of the others. That was not restored.

This is the first storm of 945c75a0: **800 at p50 and 2,838 at p99, or 2 and 7 times the limit.** The figures of 21b13ca5, in parentheses, are from the next run, in which the hosts withheld half as much.

| Phase ends, in ms after the old owner's last ack | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| The client gives up the old owner | 239 (324) | 337 (416) | 663 (605) | 3,341 (1,133) |
| `Resume` arrives | 712 (771) | 1,069 (1,169) | 1,897 (1,670) | 4,263 (2,778) |
| The first new ack arrives | 736 (792) | 1,173 (1,187) | 2,443 (1,710) | 4,263 (3,036) |
| The same, by each machine's last stream | 2,007 (1,502) | 3,562 (1,788) | 4,263 (3,036) | 4,263 (3,036) |
| **Durations** | | | | |
| Prepare | 128 (125) | 169 (159) | 277 (274) | 582 (444) |
| Waiting for the fence after that | 18 (3) | 107 (87) | 323 (509) | 1,304 (767) |
| Writing a tail | 0 (0) | 0 (65) | 172 (234) | 633 (1,176) |
| Propose | 138 (130) | 209 (168) | 365 (268) | 908 (603) |

In the first 2 s the median neighbor computed on 3.6 of 6 cores, was idle on 1.6, waited for its disk on 0.1, lost 0.6 to its host, and sent 0.58 Gbit/s.
**The slowest 1% waited outside their takeover,** whose steps took 490 ms in all at their mean. In every run, one or two of the 12 load machines of the moved streams lacked CPU time:
their harness lag was 56 to 1,159 ms at p99, although that of the whole run was within the valid 50. One such machine has 8% of the moved streams, and so decides their p99.
The benchmarks therefore also give the p99 without them. That filter was chosen after the runs.

Under the compound faults, the logs had 13,704 moves of late sessions and 4,852 returns home. The returns alone exceed the goal of 4,000 moves.
Lease retransmissions fell from 868,000 to 40,000, round timeouts from 199,000 to 38,000, and dials from 733,000 to 514,000. The worst read, 7.5 s in both, was not traced.

| What stands in the way | Measurement | Not built |
|---|---|---|
| Two lease rounds after the detection, and the client's trips | 266 and 190 of the typical 736, after 239 | A takeover that starts at the standby's suspicion |
| Hosts that withhold CPU time from a standby or a client | Without starved load machines the p99 is still 1,742 and 1,806. A tenth of the neighbors lost over 2.3 cores. | [A second standby](passing-lateness.md) was tried and removed |
| Tunnels at their limit of packets | 23,000 to 25,000 per second each way under the compound faults at ce4e4e1a, of which 11,000 are the clients' | Fewer packets per chunk between client and node |
| The start of a stream, for those that do not move | 510 to 550 at p50 and 1,190 to 1,660 at p99 | Early data for a new session |
| A full uplink at 6 Mbps | 770 for the tail of the slowest 1% | [The tail during the proposal](rebuilt-tails.md), whose bound in the model is 77 at p99 |

**Question for 30 servers:** beside 21b13ca5, what is the storm's p99 at the full bitrate, and are streams per core lower? One machine does not carry 2,010 streams of 6 Mbps.

[The benchmarks](../docs/benchmarks.md#regional-storm-on-separate-machines) have the three pairs. **cc0cbe36 was better in one and worse in two, and 21b13ca5 met the 1 s in those two.**
The four runs whose worst neighbor lost 3 cores or more all missed it, and the two others were both of 21b13ca5. So the pairs neither show nor exclude a regression.
If there is one, the suspects are the later relief of a starved node and the third copies that ignore CPU delay. Pairs on hosts whose starvation is injected would tell.
On an idle machine a53ef0cd needs about 6% more CPU time at 6 Mbps. That was not traced, and the event queue accounts for 0 to 4%.
