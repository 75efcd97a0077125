# Review of replaced tests and of the code outside the simulator

## Problem

Between 611fff5 and 155c81d, 32 tests were removed or renamed and others changed, and much code was added
that the simulator does not run. A model that wrote none of it read the changed assertions, the oracle
and the fault injector, and that code. The verdicts are model-labelled.

## Tests that had become weaker

| Test | Loss | Outcome |
|---|---|---|
| `wall_clock_jump` (undeclared) | One node per run, for every promise, though only retention needs that limit | Restored: any nodes in half of the seeds. 4,000 new seeds pass. |
| `TestBurstThatFitsIsNotSlowed` | Capacity 200, was 150 | Restored; passes |
| Latency step during a ramp | 125 ms, was 250 ms | Restored; passes |
| The two tests of slow commits (undeclared) | Commits of 240 ms, were 400 ms; a backlog of 800 ms, was 500 ms | Restored; pass |
| `FuzzChunker` | Strict output was not compared with the input | Its packets must be a subsequence of the input. The first version failed on a keyframe that gets its parameter sets by design, so such input is exempt. |
| `TestReconnectPassesAFailedRegion` | Higher limits, and no check of which node wins | Not restored then, because the standby replaced the dial race. [uplink.md](uplink.md#reconnects) restored both. |

A client has no standby for 1 to 2 s after each connection, and none with released nodes. Seconds from
the fault to the next ack are then, in virtual time at a round trip of 80 ms:

| Fault | 42c205a | Now |
|---|---|---|
| 24 nodes refuse | 0.21 | 0.88 |
| 24 nodes drop packets | 1.36 | 2.32 |
| 1 node pauses | 1.28 | 1.94 |
| 24 nodes pause | 1.33 | 3.56 |

## Other changed tests

| Verdict | Tests |
|---|---|
| As strict or stricter | The oracle's refusals and age limit. The crash test with any subset, and the store's contract tests. A start in two lease rounds, now for the optimistic session that the client uses; other sessions take three. The delayed swap. Arbitration. Spool corruption, fuzzing and `Close`. The full revocation list. Congestion and stream limits. The saturated link. The playlist property. `read_stall`, which still fails a run. |
| Justified by a required change | Retention counts from a confirmed time, up to 100 s later. The target duration, split GOPs, marks after an SRT loss, the `EVENT` tag and the cost of a live playlist. Codecs that are no longer refused. The dial race, redirects and adaptive timeouts. Overload refuses after admission. |
| Justified by the fixture | Backlog seeds get time for their bytes. The membership load backs off as a takeover does. A destroyed node is no region. A lost site has no witness. A slow disk is slow for both stores. The read tests' publisher rounds its acks up. The zombie test restarts its first node later, or the publisher would return to it. A simulated publisher replaces a revoked key. |
| New, relaxed after a failure, and justified | Nodes resume from a common pause within 200 ms, not 500 ms: beyond four heartbeats the owner alone is paused. Single faults have no read limit of 1.2 s, but keep the promised 3 s. |
| Not compared line by line | Read-ahead and `ReadPart`, table scanning, `pending_input_test.go`, the two SRT acceptance tests, the GStreamer pipeline and the AAC change |

`TestFollowersSurviveLostAndReorderedMessages`, which once lagged by 4.48 s, passes 2,000 seeds.

`TestNewBootReplacesOpenConnections` failed once under `-race` on a busy machine: the replaced boot
connected again, which a node without power cannot do. That boot now stops dialing. The assertions are the same.

The rule that a second version confirms a write-back is sound. Only a write-back proposes version 2 with
an earlier epoch's open segment, and only after version 1 is chosen. Both of its mutants are killed.

## Two design changes

**`WriteChunk` returns before the spool's sync.** The released docs promise a resume after the process's
own crash, and the write still precedes the return. No chunk is sent before its sync, so a power loss cannot
give an offset two contents. It loses the chunks of about two syncs. `Sync` covers that, and the changelog says so. Accepted.

**A resume token with an unknown signature claims at epoch 0.** Its epoch, segment, admission time, bitrate
and key generation are discarded. Without the current session's ID it fences, takes and ends nothing, and
it is admitted as a new session. `e2e/resume_token_test.go` shows both, and fails if the fields are trusted.
With the ID it continues that session, which also needs a credential that may replace the session anyway.
The ID is thus a secret, but came from a PCG whose other outputs every publisher sees. Nodes now use ChaCha8. Accepted.

## Faults confirmed on 42c205a

Each test was ported to the released code, and failed there. The ports are not kept.

| Fault | Result |
|---|---|
| Truncated or missing spool file; `Close` with unacked bytes | No error, and a short stream |
| One corrupt spool byte | Nothing is exported |
| An audit that stops early (the checker alone) | `acked_loss` |
| 200 cold reads at 12 MiB/s, with that rate added to the simulated disk | 7.6 s without a chunk |
| `/metrics` and a stream's rate | No limit |
| A name without an answer | 10 s for every lookup |
| 20 ms per spool sync | Over 40 ms late at the third frame |
| The 2,001st revocation | Refused |

A spool after a key rotation and the Windows file lock were not ported. With their fixes reverted, random seeds
find the false ack (seed 34), the refusal that is not final (seed 1) and the unpaced tail (seed 318).

## Memory

| Fault | Fix |
|---|---|
| An SRT handshake allocated 0.5 MB before its token was checked | Under 16 KiB until it is accepted, and at most 4,096 such callers |
| SRT buffers had no limit per node | Above it, flow windows shrink to 1,024 packets. Packets that an earlier window allowed are kept, since a blocked caller might never resend them. |
| A preempted RTMP message was read without limit | The oldest is disconnected above 192 MiB. Disconnecting at every preemption would cost an ordinary encoder a keyframe, and refusing the newest would punish the wrong one. |
| A killed local cluster left its witnesses in tmpfs | The next one removes them |

## Left

- HLS departs from RFC 8216 in three ways. The target duration can rise ([hls-segments.md](hls-segments.md)). A later session removes
  `EXT-X-ENDLIST`, except with `broadcast`. A segment expires with its playlist entry: the RFC's grace period is the playlist's
  duration, which for a replay would double the retention.
- `TestNodeWithoutQuorumRefusesAndCommitsNothing` once took 2.7 s to refuse, at a load average near 200 on 32 cores. Four further runs passed. The cause is unknown.

Not read: most of `core/repair` and `core/read`, `core/broadcast`, `core/standby`, the uplink's scheduler, FLV, the
content of HLS segments, the status page and the protocol models.

## Second review

Another model read the transport, the client's attempts and standby, `omit_third_copy` and the tests changed
up to e5579d2. Each fault has a test that fails without its fix.

| Fault | Fix |
|---|---|
| A move to the standby wrote the connector's map while a background dial iterated over it, which can end the client's process | The dial stops first. |
| A reset stream key kept standby connections | A `Watch` starts a check every 30 s, and a later one reports it. Waiting for the check would delay a failover, and fail without a quorum. |
| A token for `*` listed broadcasts and streams, and revoked tokens, before a restarted node had read the revocations | These requests wait for the list. Status and membership cannot, since they restore a quorum. |

| Test | Verdict |
|---|---|
| `TestCopiesThatTrailPastARollDoNotDelayAcks` | It no longer covered repair, which now starts in the fifth minute. It runs for six, with both preconditions and the same limits. |
| The rate of a full link with a queue of 1 s | Restored; passes. After a run of 10 s, not 30 s, the meter reads 2.1 of 4 Mbps; from 11 to 50 s it is within 2%. |
| `clip_matches_times` | Justified, but it skips more than the documented case: any session whose first connection lasted under about 0.8 s. |
| The others: transport, broadcasts, the stale map, the oracle's two-copy and forgotten-promise rules, and the checker's upgrade and stall rules | Justified |
