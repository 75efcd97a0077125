# K54: tests whose limits or workloads were weakened

**Found by** a reviewer (a model) who read the history.

| Test | Now | Result |
|---|---|---|
| `TestReconnectPassesAFailedRegion` | Has its limits again since b7e31ee, with a fix of the client | Passes |
| `TestRacingSessionsNeverGetNoQuorum` | Both sessions are answered, and one resumes, within 2 s of the first connection, not 5 s each | The slowest of 200 seeds takes 1.89 s. |
| `TestLastAckedChunkIsReadWithinThreeSeconds` | Also with round trips of 120 ms, a reader on a replica, and a reader that is already waiting | 150 seeds of each case passed; the test runs 10. One stream does not show K45. |
| `TestInputBeforeACleanCloseIsCommittedBeforeAFence` | Has its SRT backlog again, beside the paced case that replaced it | Without the end barrier the backlog case failed 2 of 2 runs, and the paced one none. |

## The SRT backlog

As it first was, the case failed 1 of 8 runs, at a load average of 97: the last 11% of one clip was missing. ffmpeg had waited
out its 5 s of `linger` and sent no shutdown packet, so that was no clean close, and the node logged a failure.

The likely cause is an overflow of the node's socket buffer at the end of the burst. Pauses of the node caused overflows of that
size, 1,184 datagrams, but none at the end, and so did not reproduce the failure. Since 1584b1a the receiver recovers such packets.
The other candidate is a sender that was short of CPU for 5 s, so the case now has a `linger` of 60 s.

The RTMP case failed 1 of 20 runs with the false conflict of K242, before its fix.
