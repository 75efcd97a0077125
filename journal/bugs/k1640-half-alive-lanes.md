# K1640, K1642, K2002: faults of single lanes broke the 2 s and the 3 s

**Found by** a tester (a model), with a firewall that dropped the peer connections that a node had dialed. That node passed `/readyz`, answered `Resume`, and refused after 8 s (K1640).
Followers elsewhere got its last acked chunks after 3.1 to 3.9 s (K1642). The simulator's new lane faults then showed K2002: sessions stayed on a node whose lanes were only slow.

## K1640

**Cause.** The write quorum counted each peer that answered heartbeats, and those use the control lane.

**Fix.** A pong reports how long its sender has had no byte on the media lane. An idle lane to a replica candidate gets a probe each second, and all open lanes get one at once if one is overdue
and no other delivers. A lane is stalled if a ping that left 700 ms after a probe finds nothing delivered. Its peer then gets no copy until a byte arrives. If no other site is verified
either, the node has no write quorum, and advertises itself as an outlier (`peers/media_lane.go`).

| Wrong guess | Result |
|---|---|
| Probe only the replica candidates | The lane to the spare region was tried last, which took 2.1 s. |
| Add the node's reply margin to the timeout | Half of its control connections are cut too, so that margin rises to seconds. Only the pongs of that peer count. |
| Measure in running time | After the sender's pause, the receiver's silence exceeded it, and healthy lanes stalled. |
| Let a probe count as media input for the lease too | A restarted owner's probes kept its abandoned segment live, which soak seed 1850 showed. |
| Test all lanes after one tick without an ack | Healthy nodes did so at keyframes. |

## K1642

**Cause.** The owner's roll reached a minority of the acceptors. A follower's snapshot then waited for probes of the new segment, and for the proposal to count as abandoned.

**Fix.** An owner seals only at its committed offset, so even an unconfirmed roll proves a watermark. A follower whose snapshot takes 400 ms reads it from the acceptors.

## K2002

**Cause.** At most a quarter of a node's neighbors may be outliers, and the first node of a slow site used up that share. And an outlier moves only the sessions that it cannot carry, an estimate that
one new session or fast timestamps distort on a node with few sessions.

**Fix.** The share omits the node's own site or region when it judges itself. A session also counts as excess once its oldest chunk has waited for 1 s, and that wait has grown by 350 ms.

## Tests

`TestTimeLimitsHoldDuringALaneFault` runs 22 faults; `TestPausesStallNoLane` guards against false stalls. The scripts now measure an immediate refusal, and reads within 1.7 s.

Of 6,600 runs, two still missed a limit (K2003): the takeovers of two readers preempted each other, and a site that was slower by a fifth kept a session. The soak therefore has no lane faults.
K2000 and K2001 are outside the check, and have their own tests.

`TestSlightlyOverloadedNodeKeepsHalfOfItsSessions` is chaotic: its 24 first seeds gave 6 to 40 moves before this change, and after it.
The load model's "slow links" had `owned_max_ms` of 2,023 and more before this change, at a limit of 2,090. With a probe every 2 s, its three seeds gave 2,116 and more. It passes with one per second by chance, not by a gain.

**Cost.** One small message per second on each idle lane to a replica candidate, for which the budget of an idle node rose from 80 to 83 messages per second and that of a start from 31.7 to 32.2, and 10 bytes per pong. A lane to a node of 0.4 never counts as stalled.

The probes shifted the random numbers of `TestConcurrentRequestsKeepTheReadLag`, and 3 of 6,000 seeds then took 3.05 s. A resolution probed a segment just as its own node sealed it, and awaited
that probe's timeout. It now awaits the seal, and none of 8,000 seeds exceeds 2.85 s.
