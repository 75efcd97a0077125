# K18: a backlog outlasted a general shortage

**Found by:** a review of the project (by a model).

**Symptom:** After all links between sites were nearly closed for 5 s, at 60% load, tens of megabytes stayed unacked for
minutes. CPU starvation and a pause of all nodes at high load had a like effect.

**Cause:** BBR ignores loss, so backlogged links kept their bottleneck overflowing: a trace showed 15 to 35% of the packets lost, and a tenth of the
bytes resent on other connections. Lost heartbeats caused takeovers, whose tail copies and repairs added to the backlog.
A silent bulk link queued another window each second, and late commits lowered a session's measured [bitrate](k19-bitrate-decay.md).
The CPU cases improved with the fixes of [K17](k17-redials-of-a-slow-owner.md).

**Fix:** After loss with a queue, all connections of a link share one window (transport/link_window.go). A silent bulk link takes one piece
at a time. A period with late commits is no measurement. Only the window was measured alone: 30 s after the cut, 21 to 57 MB were unacked against 38 to 144.

**Rejected,** in five runs each without a clear gain: one connection per link, fewer connections after loss, later resends, no moves of sessions, a higher
priority for backlogs, a larger share, and a smaller live window.

**Result:** see the [figures](../earlier-figures.md#recovery-from-overload). In about half of the runs more than 1 s of each stream is left 30 s after the cut.
Links without BBR get no window, and were not measured again.

**Tests:** `TestBackloggedLinksStopOverflowingTheirBottleneck`, `TestLateCommitsLowerNoBitrate`, `TestSilentBulkLinkTakesOneTransferAtATime`.
`TestKnownIssueBacklogOutlastsACutOfAllLinks` stays for the 30 s.

**Cost:** For 10 s after an overflow, a link yields to other traffic as a loss-based one does.

## Before and after the fix

Each fault lasts 5 s. Eight workloads ran at once on a machine of their own, and the versions alternated.

| Fault | Figure | ac7d09a | 3aa5fda |
|---|---|---|---|
| The link cut, twelve runs | Unacked MB 30 s later | 7 to 83 | 2 to 16 |
| | The same 42 s later; three runs of ac7d09a ended sooner | 3 to 41 | 2 to 9 |
| 30 busy loops on the nodes' core, which is about 80% full | Seconds to no backlog, sampled every 6 | 3 to 21 | 3 to 9 |
| A pause of those nodes | The same | 15, 33 | 15, 15, 15 |

At e8c717c, the last two faults cleared within 21 s in two rounds. In a third, and in one further round of ac7d09a, the nodes filled their core and fell behind before any fault.
At dc0da4f, 100 streams on packets with CUBIC and 0.5% backbone loss, beside two other workloads, had a worst ack delay of 785, 872 and 788 ms, and a worst read lag of 1,374, 1,000 and 795 ms.

## Why the 30 s are still missed

Traces of six runs on a busy host counted the bytes of each link by kind. The cut leaves about 50 MB unacked, and each needs two more copies. The five links
carry 25 MB/s, of which the streams and readers take 17. While the backlog drains, the links are 68 to 77% full on average, and the busiest 86 to 92%, so **capacity alone does not explain the miss**.
Trailing third copies and repair take 22 to 28% of the bytes, and 5 to 8% of the packets are lost. Repair fetched only missing copies. On a host that delays the nodes, some
runs did not drain at all: the links were half empty, and their windows stayed at 100 to 300 KB.

Each row below changes one thing. The figure is the unacked MB 30 s after the cut, and a run is in time with at most 7.5. The runs of one group shared 32 cores, 12 to 18 at once.

| Change | Runs in time | Median | Worst |
|---|---|---|---|
| None | 2 of 12 | 21 | 34 |
| No window ends for a constant round trip, as before [K890](k890-link-window-on-a-longer-route.md) | 3 of 12 | 12 | 55 |
| No repair | 1 of 12 | 11 | 51 |
| A session's share is 1.6 times its bitrate | 4 of 12 | 14 | 41 |
| A backlog tolerates 90 ms | 3 of 12 | 14 | 55 |
| No moves of sessions | 1 of 12 | 15 | 36 |
| No link yields to another | 1 of 12 | 17 | 50 |
| All trailing copies of a node wait for any of its backlogs | 7 of 12 | 4.5 | 31 |
| **Second group:** none | 8 of 18 | 11 | 51 |
| A trailing copy waits for its own stream's backlog, for up to 30 s | 7 of 18 | 8.8 | 67 |
| **Third group:** a window grows faster the longer it has had no overflow | 4 of 18 | 14 | 50 |
| A window ends 2 s after an overflow | 4 of 18 | 15 | 38 |
| A window grows by 12 KB per round trip, not 3 | 10 of 18 | 7.2 | 24 |
| **Fourth group:** none, with K890's criterion for jitter | 15 of 36 | 8.6 | 40 |
| Growth by 12 KB, and twice the reduction, without which the model's bottleneck overflows too often | 14 of 36 | 11 | 67 |

None was kept. The spread between runs exceeds nearly every difference, and the gain of the faster growth did not repeat. The only large gain
would let one endless upload stop the third copies of its node's other streams, and still misses the target.

## With the load policy

The first series cut the links at 20 s, with 16 to 18 runs at once on 32 cores. A run is in time with at most 7.5 MB unacked 30 s after the cut.

| Series | Variant | Runs in time |
|---|---|---|
| 1, at 6ad64e9 | 3028b0d; unchanged | 1 of 6; 3 of 6 |
| | No ejection; no windows for required copies; a backlog never yields | 5 of 6 each |
| | No transport window; no ceilings | 3 of 6 each |
| 2, with bounded connections | Unchanged | 7 of 9 |
| | A backlog does not yield in a general shortage | 9 of 9 |
| | No ejection of an overloaded partner in a general shortage; both changes | 5 of 9; 6 of 9 |
| | A late node's backlogs never yield, with the former; with no ejection at all | 9 of 9; 6 of 9 |
| 3, with disk priority and redirects | Unchanged | 9 of 9 |
| | A backlog does not yield in a general shortage | 8 of 12 |
| 4, on a host that withheld 280 to 360 CPU seconds per round | Unchanged; a general shortage ends all ejections; it ends those of punctual partners | 8 of 12; 5 of 12; 7 of 12 |
| **5, at 278960d,** cut at 30 s, six at once | Unchanged | **18 of 18** |

No variant was kept. The guess that a yielding backlog starves did not survive the third series. In one traced failure, handoffs had gathered most streams on one node, and
their required copies filled one receiver while two others had room. In one round of the fourth series, most runs were seconds behind before the cut.
**K18 stays open** for such hosts, and its test stays an expected failure.

CPU starvation at 72 to 81% load left no backlog after 5 s, in all 13 runs. In two further runs the nodes had filled their core before the fault.

**A bug that a variant exposed:** A new session whose chunks waited behind others for 8 s was closed with `no_quorum`. It came back as a resuming session, which load
never refuses, so a node with disks for 100 streams got 104, and all fell behind. It is now shed. Test: `TestStarvedNewSessionMustBeAdmittedAgain`.
