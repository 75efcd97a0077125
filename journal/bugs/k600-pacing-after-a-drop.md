# K600: pacing raised the worst ack delay after a drop

**Found by** the developers (models). On a quiet host, the worst `max_ack_delay_ms` of `workloads/cellular-churn.yaml` was 2,776, 2,672 and
2,958 at 8e913bd, against 1,851, 1,728 and 2,259 at 39bfb1f.

**Cause.** The delay rises at 9c86802, [K16's pacer](k16-lossy-links.md). Nine builds ran at once, six times. Worst delay in ms:

| Run | 39bfb1f | b170463 | fc49c87 | 9c86802, its child | 8e913bd | 69b0b08 |
|---|---|---|---|---|---|---|
| 5 | 3,103 | 2,859 | 2,247 | 3,690 | 3,952 | 2,822 |
| 6 | 3,287 | 2,233 | 2,217 | 2,995 | 2,573 | 4,638 |

Runs 1 to 4 were invalid, because the host was overloaded; 9c86802 was worse than fc49c87 in those too. The limit on frames of
[K426](k426-timeout-on-a-slow-uplink.md) needs a timeout, which the benchmark does not set.

Disabling only the pacer at 69b0b08 confirms it. Six valid runs each, four at a time, in ms:

| `max_ack_delay_ms` | Paced | Unpaced |
|---|---|---|
| Worst stream | 2,474, 2,590, 2,747, 2,821, 2,949, 4,049 | 1,787, 1,794, 1,941, 1,999, 2,261, 2,704 |
| Worst `reset` stream | 2,051 to 2,253 | 1,524 to 1,708 |
| Median stream | 699 to 744 | 676 to 766 |

None of these runs had a violation.

The mechanism is inferred, not traced. A backlog can raise a path above five connections without any loss. The pacer then lets a low
measured rate rise by an eighth per round trip of 50 ms, where the window alone lets it double.

**Fix.** A path is paced only within 4 s of repeated loss, which an overflowing shallow queue also causes. Removing the pacer was rejected,
because that loses its gain on such links. Worst delay in ms, and that of the `reset` streams, in alternating runs on a busy host:

| Run | 39bfb1f | ac7d09a | Fixed |
|---|---|---|---|
| 1 | 1,800; 1,511 | 3,065; 2,032 | 1,821; 1,713 |
| 2 | 1,755; 1,588 | 3,428; 2,018 | 2,508; 1,799 |

An earlier run of three builds at once overloaded the host: 3,954 at ac7d09a, 3,490 fixed, and 3,367 without a pacer.

The gain stays. Worst delay of two streams of 6 Mbps in 40 s, on packets with CUBIC, in single runs:

| Link | ac7d09a | Fixed |
|---|---|---|
| 9 Mbit/s, 80 ms, queue of 10 ms | 1,885 | 2,139 |
| 8 Mbit/s, 80 ms, queue of 10 ms | 2,187 | 2,032 |
| 9 Mbit/s, 40 ms, queue of 5 ms | 3,410 | 3,104 |
| 30 Mbit/s, 100 ms, 5% loss | 2,043 | 2,687 |

**Test.** `TestBacklogOnALinkWithoutLossFillsTheWindowAtOnce`. `TestBacklogOnManyConnectionsIsPacedAtTheMeasuredRate` now starts with two
losses, and has the same assertions.

**Cost.** Pacing starts only at the second loss.
