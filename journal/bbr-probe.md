# Frames behind BBR's round-trip probe

**Outcome.** The delay remains. "Resend the frames that BBR's round-trip probe holds in a socket" cured it, and "Remove the resend behind BBR's round-trip probe"
withdrew that, because of [a full link with a short queue](#why-it-was-removed).

**Problem.** With 500 streams of 6 Mbps on one owner (`packets/cpu-500.yaml`), about half of the runs had one second, between the 10th and the 13th,
with an ack p99 of 180 to 290 ms. The other seconds had 80 to 90. Release 0.3 had no such second.

## Cause

| Variant, three runs each on an idle machine | `steady_ack_latency_ms` p99 |
|---|---|
| 0.3 | 95, 134, 83 |
| Before this change | 214, 81, 89 |
| The same, with clients that cannot select QUIC | 235, 149, 148 |
| The same, with CUBIC between the nodes | 90, 84, 82 |

BBR cuts a connection's window to 4 packets for 200 ms once its least round trip is 10 s old. A trace of `TCP_INFO` on one link of 20 ms showed the window
fall from 11.9 MB to 5,792 bytes while the socket held 134 KB that pacing had not yet sent. Those bytes left when the probe ended. A link delivers
in order, so every later frame waited for them, although the other five connections had carried it. A probe that finds the socket empty costs nothing.

Release 0.3 resent any frame after three round trips and 75 ms. The [fixed number of connections](peer-links.md#a-fixed-number-of-connections) resends only after
two retransmission timeouts, and a probe has none.

## Options

One link of 20 ms carried 1.2 Gbit/s in bursts, twice for 90 s with each variant. The figure is the worst delay in ms of each second in which a probe found over 64 KB unsent.

| Variant | Worst delays | Resent, of 27 GB |
|---|---|---|
| No resend | 268, 264, 271, 251, 255 | 0 |
| **Resend all that the connection has unacknowledged** | At most 121 in five such probes | 17 MB |
| Resend only the frames that it has not sent | 261 once, and at most 113 in four others | 2 MB |

The last was a patch of a few lines, and was not committed. Its one slow probe was not traced. It would also need a second rule for the frames in flight, if the route then fails.
The chosen variant treats the connection like a stalled one. It applies only while the path has no queue, which was meant to leave a congested link as before.

Not built: resends by age, which sent a slow receiver its bytes twice; and less unsent data per socket, which would need a write for every few packets.

## Result

| `packets/cpu-500`, in turn | `steady_ack_latency_ms` p99 | Its maximum |
|---|---|---|
| 0.3 | 85, 81, 84 | 97 to 107 |
| Without the resend | 115, 93, 82, 81, 184, 94 | 98 to 256 |
| With it | 85, 82, 94, 88, 97, 90 | 96 to 128 |

It resends 0.1% of the bytes between sites. The median p99 is 5 ms above that of 0.3, and the worst run 13.

**What remains.** During a link's first probe the other connections have cold windows. That added 80 ms once, with 33 streams at 40 ms. BBR keeps those windows afterwards.

**Wrong guesses:** that clients which change to QUIC caused the peak, or batches that stretch on a busy host.

## Why it was removed

A path counts as having a queue only from 15 ms on, so the resend also acts on a full link whose queue is shorter. The test had five sites on packets, at 20 to 120 ms,
and one owner of 30 streams of 6 Mbps with `keyframe_ratio: 5`. From the 6th of 34 s, each node had a `slow_link` of 150 Mbit/s with `queue_ms: 8`.
The variants ran in turn on four cores of a busy host. One run without the resend was invalid for its harness lag, and is omitted; its figure was 14 s.

| Variant | `max_ack_delay_ms` p99 of each run | Runs with handoffs | Resent MB |
|---|---|---|---|
| Without the resend | 522, 580, 600, 649, 683, 780, 785, 854, 970, 1,024, 1,075 | 0 of 11 | 0 |
| With it | 502, 573, 653, 663, 745, 878, 1,064, 1,127, 1,857, 1,890, 1,933, 3,286 | 4 of 12 | 0.7 to 2.7 |
| With it, except within 200 ms and two round trips of a loss (not committed) | 533, 559, 690, 701, 2,328, 3,249 | 2 of 6 | 0 to 1 |

The cause of the slow runs was not traced, and these samples do not exclude chance: the two slow runs of the last variant resent only 32 KB each. On cores that were shared, every variant had
runs of over 2 s. But the possible cost is seconds on a full link, and the gain is 100 to 200 ms on a link of over 1 Gbit/s.

No other harm showed. The moved streams of a storm with 70 streams on five nodes had a p99 of 614 to 993 ms with the resend (five valid runs), and 720 to 1,064 without (four).
A build that resent at random, 0.9 to 1.8 GB per run, had no violation under loss, partitions and a kill: with BBR, with CUBIC, and beside nodes of 0.3.
