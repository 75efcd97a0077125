# K1270: third copies stop behind a standing queue of other traffic

**Found by** delaying every append in the simulator by a fixed time, on unlimited links. The lag of the third copies after 40 s:

| Streams | Queue | With the ceiling alone | With the [pause at the first tick](../uplink-pacing.md#an-uplink-that-shrinks-without-loss) |
|---|---|---|---|
| 3, 20 or 60 | 15 ms | 0 s | 0 s |
| 3 | 22 ms | 0.1 s | 34 s |
| 3 | 30 ms | 0.9 s | 34 s |
| 20 | 30 ms | 37 s | 38 s |

**Cause.** A node takes itself for the cause of a queue that most of its required copies meet, and never learns that sending less did not shorten it. The ceiling then leaves optional traffic
only its least size, and the pause leaves it one probe per second. A longer route ends as a queue once the round trip is measured again, in about 10 s.

**Tried.** A pause for the first tick alone restores the third column. But the lasting pause also protects a real overload: without it, the worst ack of
`TestSustainedOverloadDoesNotDelayEstablishedStreams` rose from 348 to 663 ms, and `TestOverloadRefusesOnlyNewSessions` missed its throughput. It was not kept.

**Open.** `TestKnownIssueThirdCopiesStopBehindAShortStandingQueue`.
