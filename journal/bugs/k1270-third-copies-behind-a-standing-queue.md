# K1270: third copies stopped behind the queue of other traffic

**Found by** delaying every append in the simulator by a fixed time, on unlimited links. With 3 streams and 30 ms, the third copies trailed by 34 s after 40 s, and by 0.9 s
without the [pause at the first tick](../uplink-pacing.md#an-uplink-that-shrinks-without-loss). With 20 streams the ceiling alone stopped them.

**Cause.** A node took itself for the cause of a queue that most of its required copies meet, and never learned that sending less did not shorten it.

A constant queue is not the real case: the pongs meet it too, so it becomes part of the round trip within 10 s. A queue that varies, as that of a bulk TCP connection, never does.

## Options

The second column is the p99 of acks per 8 s in a real shortage, in which the uplink has 1.2 times what the required copies of 60 streams need.

| Option | Real shortage | Result |
|---|---|---|
| None | 160 to 175 ms | |
| Pause for the first tick alone | | Helps only few streams. The worst ack of `TestSustainedOverloadDoesNotDelayEstablishedStreams` rose from 348 to 663 ms. |
| Subtract the least queue | | Not built: a sawtooth has none. |
| Tolerate the peak that remains while third copies yield, and let it decay | | They stopped again every 20 to 60 s, for up to 5.8 s. |
| Keep that peak while the queue lasts | 290 to 325 ms | The keyframes of required copies also keep a queue, and the tolerance never ended. |
| A trial after a mean queue of 10 ms in the ticks in which they yield | 140 to 180 ms, and 290 ms around a trial | Those are the ticks after their own bursts. It also ran at 1.5 times the need, and `TestThirdCopiesTrailOnASlowUplinkAndCatchUpWithoutRepair` left a copy to repair. |
| That, with 15 ms, or without the first three ticks | The same | The sawtooth up to 36 ms started no trial. |
| **A trial after a mean of 15 ms in all ticks, while they get under a quarter (kept)** | 140 to 175 ms, and 350 ms around a trial | In 64 s of that shortage, 83 segments roll instead of 36. At 1.4 times the need, none more. |

Once third copies have yielded for a second and the queue remains, they ignore 80 ms more of it. Only the node's own queue grows with them. The trial ends if that exceeds 100 ms, or if commits lag by
60 ms more than the queue, and the next follows after 2, 8, 32 and then 120 s. A disk's queue never counts as foreign.

## Gain

The highest lag of third copies in seconds, with 60 streams:

| Queue | Before, after 90 s | Now, in the first 10 s | Later |
|---|---|---|---|
| 30 ms on appends | 88 | 3.4 | 0 |
| 90 ms on appends | 89 | 5.5 | 0 |
| A sawtooth up to 36 ms, every 2 s | 60 | 3.2 | 0 |
| Up to 60 ms, every 8 s | 58 | 2.9 | 0 |
| Up to 100 ms, every 4 s | 83 | 3.7 | 0 |
| Random up to 70 ms | 80 | 3.7 | 0 |

The first peak is the ceiling's slow recovery. Above 5 s the node refuses new sessions until the copies have caught up. A queue that varies by over 100 ms still stops third copies,
since it is near the target of the required ones. All figures are from the simulator, in which the other traffic takes no capacity.

In the load model, on six new seeds, the median p99s of the reference storm are the same with and without trials: 993 ms for the moved streams, and 733 ms for the others.
In the storm with slow nodes, which varies most with the seed, they **rise** from 1,032 to 1,188 ms and from 670 to 811 ms, while the limit that the test fits to those seeds falls from 3,060 to 1,796 ms.
That rise was the seeds' noise. These are geometric means of the p99s in ms, with and without trials. Every run with trials had some, and on slow nodes they start about 0.5 s into the storm.

| Storm | Seeds | Moved | Ratio and standard error | Worst seed | Others | Worst seed |
|---|---|---|---|---|---|---|
| With slow nodes | 36 | 1,116; 1,169 | 0.95 ± 0.04 | 1,871; 2,790 | 941; 927 | 3,672; 2,424 |
| On crowded hosts | 16 | 1,574; 1,543 | 1.02 ± 0.03 | 2,274; 2,276 | 902; 899 | 2,652; 3,467 |

**Tests.** `TestThirdCopiesContinueBehindTheQueueOfOtherTraffic`, `TestThirdCopiesKeepYieldingOnAFullUplink`.

## A queue above 100 ms

Third copies that trail by 20 s, and by 80% of the time since they began to, count as starved. Their trials then tolerate the peak that remained while they yielded, and commits that lag by 200 ms more.

| Option | Sawtooth every 2 s, up to 120, 150 and 200 ms: lag after 60 s | Real shortage |
|---|---|---|
| None | 51, 52 and 57 s | |
| Tolerate the peak in every trial | The same: commits seem to wait at each drop of the queue, which ends the trial. | |
| Starved at 20 s, if they get under a quarter just then | 1.8, 1.8 and 0.9 s | Two tests failed: an uplink with half the need for third copies also has such moments. |
| **Starved by the whole episode (kept)** | 1.8, 1.8 and 0.9 s | Unchanged in the tests and the load model |

**Test.** `TestStarvedThirdCopiesTolerateALongerQueueOfOtherTraffic`.

**Open.** From 150 ms every 8 s, or 300 ms every 2 s, required copies yield too, and acks take 0.5 to 3 s. Third copies then still stop (`TestKnownIssueThirdCopiesStopBehindAQueueThatMakesCommitsLate`). They also trail if all disks are
[slow in phases](k1520-variable-sync-time.md). The priority of a required copy for an old one was not built: a required window cannot see the queue of a shared device, which is the collapse in [the disk's priorities](../disk-priority.md).
