# The load control of e548b14, on the fixes that followed it

## Questions that need separate machines

On one machine all nodes share a disk, a kernel and the cores of the load generator, and the model's TCP is its own. Neither can say:

1. Is the reference storm on 30 servers as fast as at e548b14, although [tails are still copied](inline-tails.md)?
2. Does a server whose link falls to 200 Mbit/s lose its streams as soon as there?
3. Do readers stay within 3 s of the ack, which e548b14 missed only on separate machines?

The smallest cluster that compares with the earlier figures has 30 servers of 6 cores, and 10 load machines.

## Answers

[The record of that time](earlier-figures.md#regional-storm-on-separate-machines) has the twelve runs.

1. The storm is faster than at e548b14 in each of three pairs. The large MTU hides most of the cost of a fetched tail, which the model shows.
2. The slow server is about equal: one pair is better, and two are worse by 0.2 and 0.4 s.
3. No. Three of six runs had a read over 3 s behind, against five of six at e548b14. Those runs were not traced.

The port serves 2 to 10% fewer streams per core than e548b14. That was not profiled.

A first attempt, at 3b721d6 with 10 load machines, had hosts that withheld up to 4.5 of a load machine's 8 cores. Those machines' own streams fell 20 s behind.
The moved streams' p99 was 19.6 s in an invalid run and 2.7 in a valid one, and 9.7 at e548b14, where some streams never resumed. Two of those runs reported
acked loss, because the script replaced the cluster during the audit: at 3b721d6 all 37 such streams had failed on the next cluster's certificate.

## What the port had to keep

Files were taken from e548b14, and the later fixes applied to them again. Their tests then found:

| Fix | In the port |
|---|---|
| K17's `ReplyMargin` | It stays, beside the general shortage. |
| K18: late commits lower no bitrate; a silent bulk link takes one piece | Both had to be written again. |
| K19: a stream keeps its share on full disks | It failed by 29 s, which led to [disk priority](disk-priority.md). |
| K890, in the flow controller | e548b14 took [a longer route](longer-routes.md) for a queue. |
| A pause expires the revocation list | A timer that counts only running time would have postponed that, so it uses `AfterElapsed`. A tester found the same mistake in broadcast timeouts. |
| A closed writer feeds a third copy for 60 s | That stays; e548b14 had 25 s. |

These tests came with e548b14's bounds, which are **looser** than before: `TestOverloadRefusesOnlyNewSessions` (refusals within 1.5 s, not 1 s, and 15 s more for third copies),
`TestBurstThatFitsIsNotSlowed` (two more round trips), `TestReplicaSetsAreFewAndSpanSites` (six sets per node, not five), and `TestRepairDoesNotFetchWhatAClosedWriterStillSends` (2% for bytes in flight).
An owner that cannot reach its replicas may now lose its client to the standby, which is one of them.

## Earlier runs on separate machines

`large/reference-storm`, [prepared](../docs/workloads.md#across-machines) for 30 servers of 6 cores and 10 load machines of 8. Each server
owns 67 streams of 6 Mbps with keyframes. Clients use TLS and CUBIC, and nodes have `deploy/60-baton.conf`. Round trips of 40 to 120
apply below TCP. After about 18 s one region is cut off without a reset, and its 402 streams move. Every byte is audited,
and no complete run had a violation.

The machines are virtual, with an MTU of 60,000, which favors TCP. Plain TCP gives such a machine 1.6 to 2.2 Gbit/s,
and three copies need 1.2 in and 0.8 out before the storm. One server's host withheld a third to half of its CPU time.

| | First release | `348559d` | Target |
|---|---|---|---|
| Moved streams' `max_ack_delay_ms` p50 | 2,306 | 929; 1,036 | |
| The same, p99 | 4,792 | **2,173; 3,074** | 1,000 |
| The same, max | 5,265 | **2,601; 6,165** | 2,000 |
| p99 in the two neighboring regions | 3,150 | **2,578; 2,746** | 700 |
| p99 in the two distant regions | 5,000 | **1,240; 1,336** | 700 |
| `max_read_delay_ms` p99 | 5,344 | **4,606; 3,518** | 1,200 |
| `read_lag_ms` max | 3,313 | **4,471**; 2,878 | 3,000 |
| Bytes between sites per acked byte | 1.60, after dropping third copies | 1.86, 1.87 | |
| GB that still lacked their third copy after 40 s, of 54 | | **5.9, 5.0** | 1 s of lag |
| Streams per core | 83 | **65, 67** | 80 |
| Peak RSS in MiB | 691 | 456, **651** | 512 |

The first of the two runs had the flow control and moves of `348559d`, but not its last renames. A third run was stopped during its audit,
so only 7 of 10 load machines reported: **3,720** for moved streams and **11,036** for neighbors. The streams of a weak node can thus
still fall many seconds behind. [The journal](flow.md#on-separate-machines) has the earlier runs.

With fewer streams the network has room, and third copies catch up within 10 s of the storm. These runs are at `348559d`.
Those with an MTU of 1,500 used other machines, of 4 cores. The first release's p99 for that case was 3,024, on machines of its own.

| | 40 streams per server, MTU 60,000 | 10 streams per server, MTU 1,500 | Target |
|---|---|---|---|
| Moved streams' `max_ack_delay_ms` p50 | 706 | 763, 759, 859 | |
| The same, p99 | **1,032** | **1,213; 1,220; 1,341** | 1,000; 1,200 at MTU 1,500 |
| p99 in the two neighboring regions | **703** | **850, 809, 966** | 700 |
| p99 in the two distant regions, which is their start | 592 | **792, 729, 732** | 700 |
| `max_read_delay_ms` p99 | **2,385** | **2,253; 2,193; 2,069** | 1,200 |
| Bytes between sites per acked byte | 1.94 | 2.04 to 2.05 | |
| Streams per core | 61 | 25 to 26 | |
| Peak RSS in MiB | 313 | 189 to 209 | 512 |
