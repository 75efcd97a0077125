# A longer route is no queue

## Problem

The link windows take all delay above the round trip for a queue, and e548b14 let that round trip rise by only 2 ms per second.
A test of a tail copy, whose latency jumps, showed ejections on links without any limit. So did five nodes with 20 streams each,
unlimited links and disks, and a round trip that rises from 80 ms:

| Added | 9c3aafe: lowest of 32 pongs | e548b14: drift | Now |
|---|---|---|---|
| 50 ms | Third copies trail by 1.5 s | They stop for 20 s | Caught up after 15 s |
| 100 ms | They stop for 15 s | They stop for over 40 s | The same |
| 200 ms | They stop for 15 s | Acks are 34 s late after 40 s, and 7 sessions are shed | The same; the worst ack takes 2.7 s |

## Options

- **The lowest of a window of pongs** needs all nodes to drain their queues at the same calendar time, or it creeps up with a standing queue.
- **A faster drift** makes every standing queue grow at that rate.
- **Constancy (chosen).** A queue varies with each keyframe, and a route does not. The estimate is at least the lowest of eight pongs
  less eight times their range. Jitter of 8 ms thus leaves 64 ms to the drift, which is below the queue that commits tolerate.

A constant delay above 500 ms is no route. Without that bound the timeouts lost their margin in `TestLateRepliesCauseNoRetries`.

**Remains:** for the 3 s that eight pongs take, a jump above 120 ms still throttles commits.
