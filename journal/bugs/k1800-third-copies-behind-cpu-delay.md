# K1800: third copies yielded to CPU delay

**Found by** a tester (a model), on nodes with little spare CPU time. The p99 of `third_copy_lag_ms` was 5 to 10 s on idle links, also on 600 nodes. Those bytes had two copies meanwhile.

**Cause.** A link took a stall or a stretched batch interval at either end for a queue of its own bytes. The [trials of K1270](k1270-third-copies-behind-a-standing-queue.md) cover only the uplink, and each stall ended them.

**Fix.** Both ends measure that delay, and the link ignores it. [The design](../scheduling-delay.md) has the options and their figures.

**Tests.** `TestThirdCopiesKeepUpOnIdleLinksBetweenStallingHosts`, whose lag was 8.2 s and is 0.2 s, and `TestSchedulingDelayIncludesBothEndsAndIsLimitedInBytes`.

**Cost.** One byte per ack. Between stalling hosts, a full link may hold 1 MiB more. Third copies still yield to a node that is late, and on a node that publishes 400 Mbit/s to stalls of over 60 ms.
