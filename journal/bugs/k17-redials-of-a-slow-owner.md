# K17: a storm of small streams did not recover near the CPU limit

**Found by:** a review of the project (by a model).

**Symptom:** In `regional-storm.yaml` on 20 cores, the moved streams' p99 ack delay was about 30 s, against 0.86 s at
42c205a.

**Cause:** A heartbeat that was about 70 ms late counted as a dead link. Each such silence cost the node and the client
a TLS handshake, even if it ended first, and the backoff restarted with every frame. The added load made more heartbeats
late, until clients also left their owners. The adaptive timeout of 42c205a had been removed.

**Fix:** The scheduler measures slowness: a silence that ends on the old connection although its first dial connected,
or a late timer of its own. That postpones redials, probes and dials of other nodes by up to 1 s, with a half-life of
5 s. The needless dials are closed. An outage, in which the first dial gets no answer, changes nothing, and neither does
a failure that the standby confirms. A sparse stream always awaits a second heartbeat.

**Other options:** A longer fixed timeout delays every real drop. More than 1 s would break the 2 s after a change of
address.

**Tests:** internal/core/uplink/slowness_test.go, and the slow owners of `TestDetectorActions`. A fifth of that storm
(10 nodes, 1,600 moved streams) ran alternately on a busy host:

| Moved streams' p99, in seconds | 5 cores | 4 cores |
|---|---|---|
| Before | 14.2, 16.5, 0.65 | 30.2 |
| After | 0.80, 0.92, 1.01 | 14.5 |
| 42c205a | 1.40 | 1.87 |

So the storm still collapses at a load that 42c205a carried. The likely rest is the handshake and the watch of each
standby, which that release did not have; that was not traced. The full storm was not run.

**Cost:** After slowness, a client notices a new address or an unconfirmed failure up to 1 s later. A stream below
256 kbps notices a new address 400 ms later.

**The full storm** later ran on 32 cores, six times per version, at 721b948 and 815ddcf. 39bfb1f collapsed in three runs (p99 of 27 to 31 s).
With the fix, four runs had 0.7 to 1.0 s, one 4.1 s and one 17.6 s. The slow runs of both versions were those in which the host withheld most CPU time.

## The other causes

On 20 cores, beside other jobs, ac7d09a collapsed in three of three runs, already while its streams started. Counters showed three loops.

| Loop | Evidence | Fix |
|---|---|---|
| A client process that runs late takes its own delay for silence | 65,000 joins and 6,000 moves to standbys | Repeated lateness of its timers extends the timeouts that dial or move (client/host_delay.go). |
| Lease rounds are retransmitted, time out and are retried once queues exceed 1 s | With only the first fix: 950,000 retransmissions, 188,000 timeouts, and no recovery at all | The delay of the peers' pongs extends the timeouts between nodes (`Env.ReplyMargin`). |
| A new session repeats its Prepare every 200 ms to keep its precedence | From the code; not measured alone | It does so only if an earlier session can reconnect. |

**Result:** every run on 20 cores recovers, but **the 2 s and "no worse than 42c205a" are missed** ([the record of that time](../earlier-figures.md#recovery-from-overload),
[all runs](#runs-on-20-cores)). Beside other jobs, and before the third fix, runs recovered with a p99 of 12 s or more.

**Rejected:** no standby connections (still collapsed); no admission control (2.3 s in one run); batches three times as long
(1.5 and 1.9 s, but twice the steady ack delay on a busy host).

**Tests:** flow/late_replies_test.go and the `TestHostDelay...` tests. `TestKnownIssueStormCollapsesOnTooFewCores` stays for hosts that lack the CPU time.

**Cost:** A client process that keeps running late notices a real failure later, by eight times its lateness and at most 8 s.
While most replies are late, a node does so by three times their delay and at most 4 s.

## CPU time against 39bfb1f

One pair of profiles of a fifth of the storm, on a busy host, shows no new work per reconnect: both versions had 3,610 takeovers and 960 peer dials within 2%, and sent
the same number of messages within 2%. The largest additions protect data, and stay. Each batch of appends checks its file's length, which takes 1.6% of the
CPU time. Reads of chunks take another 0.7%, probably for the scrubber, which now reads open segments. Audits of copies rose from 3,900 to 10,600, and the share of socket writes by 1 point.
That explains only part of the 9% fewer streams per core; the rest is spread thinly, and nothing was changed.

## Runs on 20 cores

Times are in seconds. Each row had a machine to itself, and the figures of 42c205a are from the same comparison. No run had a violation.
All runs but five of 42c205a are invalid for harness lag.

| Commit | Moved streams' p99 | Longest resume | Longest read lag | 42c205a: p99; longest resume |
|---|---|---|---|---|
| dc0da4f, ten runs | 1.2 to 4.0, median 2.4 | 0.9 to 2.0 | 0.8 to 1.6 | 1.4 to 2.3; 1.8 to 2.6 |
| A later commit, on another machine | 14.0, 5.4, 6.4 | 12.2, 7.2, 6.4 | 5.4, 5.2, 5.2 | |
| Those two, on a host that withheld CPU time | 29.5, 5.3 | 26.0, 3.8 | 7.3, 1.6 | |
| f791ec6 | 2.5, 5.5, 5.3 | 1.8, 4.6, 3.4 | 1.3, 2.2, 1.6 | |
| 4382c7f | 7.9, 3.4, 3.4 | 7.2, 2.2, 2.7 | 4.3, 1.5, 1.6 | 1.3 to 2.1; 2.2 to 2.6 |
| 782e1b4, ten runs | 2.7 to 16.6, median 4.8 | 1.8 to 17.9 | 0.9 to 9.7 | 16.8, 1.1, 1.3; 20.6, 1.3, 1.7 |

Only dc0da4f kept every resume within 2 s. The host matters, as the third row shows, but it is not the whole cause: two runs of 782e1b4 had resumes of 10 and 12 s while
the host withheld almost no CPU time. Whether that commit is slower than dc0da4f on an equal host was not measured.

The p99 mostly rises with the number of sessions that saturated nodes refuse as `overloaded`: 500 to 3,300 at 4382c7f, and 900 to 4,400 in nine runs of 782e1b4.
The remaining run had 11.2 s with only 137 refusals.

## With the load policy

e548b14 never recovered from this storm. With its policy beside the fixes above, two of nine full runs still left clients unfinished (a third of the runs had no shedding, and a third no moves; no client followed redirects yet). They had
begun to fall behind while the streams started, and shed 4,700 sessions.

**Cause:** Redirects balanced only bytes. The busiest nodes own 1,600 streams of 4 KB/s each, which is hardly more than the margin of 48 Mbps, so
they saturated beside nearly idle neighbors. They then shed sessions whose start was already paid for, and moved the rest.

**Fix:** A node's published rate includes `StreamOverhead` for each session, as the load of its copies already did. Test: `TestRedirectsBalanceSmallStreams`.

Half the storm (30 nodes, 5,000 streams) ran on 10 cores, three variants at once, so that a row shares the noise of its host. The figures are the moved
streams' p99 in seconds, with the shed sessions and the advised moves. Every run recovered.

| CPU seconds that the host withheld | 3028b0d | Bytes alone | With `StreamOverhead` |
|---|---|---|---|
| 78 | 7.6; 309; 0 | 17.8; 860; 3,212 | 16.0; 263; 1,794 |
| 1 | 1.8; 27; 0 | 4.9; 479; 1,099 | 1.3; 0; 0 |
| 1 | 1.8; 5; 0 | 3.2; 602; 438 | 1.6; 0; 43 |

**Rejected,** with 10% more streams, in three such rounds. Each cell has the p99 with the change, and that of the run beside it without.

| Change | Host withheld 460 s | 120 s | 14 s |
|---|---|---|---|
| Sessions below `StreamOverhead` are never shed | 31.8, 37.2 | 16.5, 11.4 | 3.8, 4.4 |
| A delayed node also redirects to delayed ones | 22.5, 30.7 | 9.5, 5.9 | 2.9, 2.2 |
| Both, and no moves of sessions | 23.4, 30.7 | 4.2, 5.9 | 2.7, 2.2 |
| For comparison: 3028b0d | 31.6, 37.2 | 12.8, 11.4 | 6.0, 4.4 |

The host decides more than any of these. Without redirects, admission and ejection together, the first series gave 14.2, 3.6 and 1.2 s, beside 5.6, 2.4 and 1.1 with all three and no shedding of small streams.

**The full storm on 20 cores,** as the moved streams' p99 in seconds:

| Commit | Runs | 3028b0d, in turn |
|---|---|---|
| dad4d2e, the policy without redirects | 4.6, 10.3, 2.6 | 8.8, 7.0, 11.0 |
| 528ed44, the nine runs above: unchanged; no shedding; no moves | 45.5, 3.6, 16.1; 6.2, 3.0, 18.4; 3.9, 19.3, 41.2 | |
| cd3cb6e | 4.9, 0.93, 0.95 | 13.6, 4.6, 3.3 |

At 278960d, the half storm with 10% more streams gave 17.3, 3.7 and 2.3 s, and recovered each time. **K17 stays open** for a host that lacks the CPU time:
busy nodes are then late beside idle ones, and move thousands of sessions, although all share the same cores.

The storm that never ended in release 0.4 was a convoy at the loop's mutex. See [the event queue](../event-queue.md).
