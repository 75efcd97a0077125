# K16: a lossy link once lost 98%, and a shallow queue leaves a stream late (partly open)

**Found by:** the developers (models), in [benchmarks](uplink.md).

**The loss** did not recur: on packets with 3% loss, six streams with CUBIC were at most 2.6 s late, and three with BBR
8.7 s. Its cause is still inferred. The rule that answered it now has a test,
`TestOccasionalLongWaitIsNoLastingThrottling`. Lateness also no longer loses input before 4 GiB are
[buffered](k01-agent-buffer.md).

**The shallow queue** is open. Behind 10 ms of queue, a 6 Mbps stream was at most 2 s late at 12 Mbit/s, but 5.7 s late
after 50 s at 9 Mbit/s. Bursts overflow the queue, and TCP repairs them by timeout. Pacing was tried earlier, and made it
worse; nothing else was tried. No byte is lost.

**Tests:** `TestKnownIssueShallowQueueLeavesAStreamLate`.
