# Live first

## Problem

After an outage, a publisher sent its backlog before any new video. With 6 Mbps on 7.5 Mbit/s, the pictures that a reader decoded
were late for 94 s after an outage of 20 s (`scripts/measure_live_delay.py`: 93.5, 94.3, 93.8). A mixer cannot use such a feed. Dropping the
backlog, as SRT does, breaks the promise of a complete recording. The goal was a live reader within 2 s of the link's return, the same recording,
no byte twice on the uplink, and no change for other streams.

## Design

The newest video goes to a second log, `NAME~EPOCH`, which is an ordinary log in the stream's shard. Replication, takeover, reads, repair and the
archive therefore needed no second implementation. [Rules V1 to V5](../docs/architecture.md#live-logs) join the two logs.

Only the first row of each group was built. The others were rejected by reasoning, or by the model.

| Question | Option | Result |
|---|---|---|
| Transport | One attempt carries both logs | One scheduler decides each chunk, so priority is exact. Bonding, joins, standbys and QUIC apply unchanged. |
| | A second publisher with its own connections | Two congestion windows share the link evenly, and the two can move to different owners. |
| Offsets | A contiguous live log, whose record maps its ranges to the stream | Each skip is a takeover of the live log, so the map is chosen before a chunk of that range commits. |
| | The stream's offsets, with holes | Replicas, recovery, repair and the archive all assume contiguity. |
| | The stream offset in a trailer of each chunk | Changes payloads and checksums, and a reader cannot find a range without a scan. |
| Sessions | One log per session | A copy cannot take another session's bytes, and a remainder has an identity. |
| | One log per stream | Two sessions have different bytes at the same offsets. Mutant `noV3Session` of model V commits the wrong ones. |
| Fence | Before the replacing record is proposed, by epoch | 261,683 states of model V pass. |
| | After that record is chosen | `fenceAfterChosen`: a replaced session stays on air. |
| | Permanently | `permanentFence`: a replacement that fails locks out the session that remains. |

The fence has a price: a blocked live log also blocks a new session, an end and a deletion, like a blocked open segment.

## The publisher's window

Priority in the publisher is useless once the backlog is in the socket. The planner therefore keeps only the delivery rate times
(the base delay + 150 ms) of backlog in flight. Fresh chunks may have up to 1 s, which a keyframe needs. Live readers are about 0.4 s late during a
catch-up, against 0.17 s otherwise.

A skip starts at a keyframe that is under 0.8 s old, and otherwise waits for the next. An older one starts with a backlog of its own,
which takes five times its age to clear at this rate. The time to live thus depends on the phase of a 2 s GOP, and is 0.5 to 2.0 s.

## Results

[The record of that time](earlier-figures.md#live-first) has the table. The uplink carried 1.051 to 1.056 times the payload, against 1.049 to 1.050 in order.

The cost falls on readers in order. The backlog gets only the spare rate, so its head ages until it meets the live log: 95 to 97 s late after an outage of 20 s, against 20 s.
They are live again after 102 to 103 s instead of 94. The larger overhead explains about 2 s of that, and the rest was not traced.

## Failures and wrong guesses

| Found by | Failure | Correction |
|---|---|---|
| Simulator | A reader that was ahead of a broadcast's timeout got chunks again, or `bad_offset`. | Its position includes the epoch of its last chunk, and it gets `incomplete`. |
| Simulator | An ack in the attempt's offsets preceded the first `LiveStatus`, and the encoder took it for one of the stream. | A receipt acks the stream only up to the first flagged chunk. |
| Review | A stop command could follow `EndAt`. | Nothing follows the last chunk. |
| End-to-end test | After a restart on the spool, the whole backlog entered the socket before the first keyframe existed: 6 s to live. | The window also applies then: 1.1 s. |
| Measurement | A repeated SYN made the base round trip 1 s. The window held a queue of 1.2 s, and readers never became live. | The base delay is also measured from receipts. |

Two failed seeds were errors of the checks. The oracle did not count a session's own proposed end, and the operator's model did not look for
open segments of live logs.

## What remains

- Four of 48 outages of `BenchmarkLiveFirst` missed 2 s. Three took 2.00 to 2.03 s, in the phase where the link returns 0.5 s after a keyframe: that one is too old once
  the publisher has reconnected. One took 2.95 s, and six traced repetitions did not reproduce it. In the slowest, the delivery rate fell below the bitrate for
  1 s shortly after the reconnect, which raised the live delay from 0.7 to 1.0 s. The benchmark counts a reader as late from 1.2 s.
- An uplink below the bitrate gives the stream nothing until the limit of ranges or of the buffer: about 6 minutes at 4 Mbit/s in the planner's test.
  On a real link of that rate, a live reader was at most 3.2 s late, and a reader in order got no frame until the encoder stopped. The recording was exact.
- Each live log leaves a small record, which is never deleted.
- HLS stays in order, because its playlists and URLs name offsets of the stream.
