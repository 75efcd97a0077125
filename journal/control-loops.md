# Counting control loops, constants and lines

The counts are those of e548b14, which the tables call "now". The ablations are those of its port.

39bfb1f had 24 control loops, and its reactions to load fed overload. The [lateness signal](lateness.md) was meant to leave
ten loops or fewer, and less code. **It missed both: there are 29 loops, and more code.** What fell is the number of
signals. The cluster's decisions used six (queue delay, spare capacity, smoothed process CPU time, starved ticks, copy lag
and reservations), and now use lateness, the queue delay of the link windows, and counted bytes.

## Loops

A loop is code that measures a running quantity, and changes a rate, a limit, a count or a location because of it. Each
actuator counts once, even where several share a signal. Fixed limits, fixed rate limiters and request timeouts do not count.

| # | Loop | Signal at 39bfb1f | Signal now | Code now |
|---|---|---|---|---|
| | **Client** | **6** | **8** | |
| 1 | TCP connection count | Chunk age, probe round trip | The same | `core/uplink/pool.go` |
| 2 | Connection window | Reordering delay | The same | `core/uplink/connection.go` |
| 3 | Path window | Delivery rate, round trip | The same | `core/uplink/path.go` |
| 4 | Piece resends | Reordering, timeout | The same | `core/uplink/scheduler.go` |
| 5 | Handoff | Silence | The same | `core/handoff` |
| 6 | Dial backoff | Refusals | The same, and `retry_after_ms` | `client/connector.go` |
| 7 | QUIC rate and window | None | Delivery rate, queue, loss | `core/uplink/ratecontrol` |
| 8 | Choice of transport | None | Lag, reordering | `core/uplink/transport.go` |
| | **Cluster** | **10** | **13** | |
| 9 | Admission and shedding | Process CPU, copy lag, starved ticks | Lateness | `core/flow/admission.go` |
| | Session share | Measured bitrate | Removed; fair queueing measures nothing | |
| 10 | Link window | Queue delay | The same | `core/flow/window.go` |
| 11 | Ceiling of optional traffic | Other links' delay, queue reports | Queue delay, lateness | `core/flow/ceiling.go` |
| | Spare capacity | Disk and link delay, process CPU | Removed | |
| 12 | Replica roles | Link latency | Acked offsets | `core/segment/writer_send.go` |
| 13 | Segment moves | Spare capacity, commit age | Lateness, ejection | `core/ingest/versions.go` |
| 14 | Placement | Stalls, spare capacity, segment count | Stalls, ejection, counted bytes | `core/cluster/peers/placement.go` |
| 15 | Standby choice | Spare capacity less reservations | Ejection, counted bytes | `core/standby/assignment.go` |
| 16 | Session moves | Spare capacity | Lateness, ejection | `core/standby/move.go` |
| 17 | Outlier ejection | None | Lateness | `core/cluster/peers/outlier.go` |
| 18 | General shortage and retry budget | None | Lateness, committed bytes | The same, and `core/flow/retry_budget.go` |
| 19 | Redirects | None | Ejection, counted bytes | `core/cluster/peers/session_balance.go` |
| 20 | Reader moves | None | Ejection, lag of readers | `core/standby/reader_move.go` |
| 21 | Choice of live source and gateway | Timeouts only | Ejection, pong delay | `core/read/upstream.go` |
| | **One node's resources** | **8** | **8** | |
| 22 | Handshake share | Hold time, process CPU | The same | `node/connlimit/handshake.go` |
| 23 | Buffer preemption | Size over bitrate | The same | `node/publish/buffer.go` |
| 24 | Batch intervals | Host CPU | The same | `node/pacing` |
| 25 | Stripe count | Round trip, loss, backlog | Backlog, round trip | `node/transport/stripe_count.go` |
| 26 | Stripe pacing and resends | TCP window | The same | `node/transport/striper.go` |
| 27 | Read-ahead and fetch window | Read rate | The same | `core/read/read_ahead.go` |
| 28 | Read-ahead refusal | Queue age | The same | `core/read/piece_sender.go` |
| 29 | UDP poll interval | None | Packets per poll | `node/quicsocket/batched_linux.go` |
| | `GOGC` | Allocation rate | Removed | |

[reader-handoff.md](reader-handoff.md#each-mechanisms-absence) measures the absence of 20, 21, 27 and 28; all four stay. It adds one loop, which pauses the pushes to a congested node.

Counting 13, 15 to 17 and 19 to 21 as one loop, since each acts on an ejection, would give 23. That would be unfair to 39bfb1f,
where five loops shared spare capacity, and the same rule gives 20.

## The loops of one node, switched off

Each of loops 22 to 26 was switched off alone, on four cores of a busy host. The load model has none of them, so it cannot notice. **None could be removed.**

| # | Test | With | Without |
|---|---|---|---|
| 22 | `BenchmarkSmallStreamOverload`, one run: ack p99 of the 600 established streams in the burst; streams served | 5.1 s; 211 | 15.4 s; 86 |
| 23 | `TestSlowSendersCannotHoldBuffersAgainstOtherStreams` | Passes | The other stream never gets a buffer |
| 24 | As for 22, one run | 5.1 s; 211 | 9.0 s; 178 |
| 25 | `BenchmarkFailover`, 30 streams, 0.1% loss, CUBIC: p99 of the second half, ms | 810; 177; 256 | With six connections: 26,340; 23,436; 24,359, and over 1,000 dropped messages |
| 26 | `TestStalledConnectionDoesNotBlockItsLink` | Passes | Without resends the link stops |
| 26 | `BenchmarkFailover` as for 25 | 810; 177; 256 | Without the pacing limit: 411; 339; 218 |
| 26 | The same with BBR | 150; 252; 149 | 154; 286; 194 |

The overload benchmark recovered in no variant on that host, where the nodes used 80 to 85% of their CPU before the burst. Its later p99 was 18 s with both loops, 24 s
without 22, and 10 s without 24, so that run alone does not decide 24. Earlier runs do: see [22](handoff-traces.md#too-many-small-streams) and [24](storm.md).

The pacing limit of 26 is within the noise here. It stays for now, because the protocol delay that the flow controller subtracts assumes it, and no workload was run without it.
The [link window](peer-links.md#the-link-window-stays) is a further loop, which the list above lacks. It is needed too.

Loops 11 and 12 stay, and [the disk's pacer](disk-priority.md) is a further one. So do 20, 21, 27 and 28, beside a new [pause of pushes](reader-handoff.md) to a congested node.
The port has no QUIC, and so lacks 7, 8 and 29. **No loop was removed by an ablation.**

Loops 13 to 19 have [their own ablations](slow-servers.md#ablations).

## General shortages, switched off

`ReplyMargin` and the special cases of a general shortage seemed to overlap. **None was removed.** The model's figures are medians of three seeds, with and without.
The [link cut on packets](bugs/k18-backlog-after-a-shortage.md#with-the-load-policy) counts the runs that drained in time; the variant beside them had 8 of 12.
The storm is half of `regional-storm.yaml` with 10% more streams, as the moved streams' p99 in seconds, beside 25.5, 4.2 and 1.8.

| Without | Model | Link cut | Storm |
|---|---|---|---|
| `ReplyMargin` | Link cut: 0, 50 closed sessions; worst stream 7.8, 9.3 s | 4 of 6 | 24.8, 7.1, 2.1 |
| `shortageAckTimeout` | Link cut: worst stream 7.8, 8.6 s; 101, 130 rolls | 2 of 6, with 34 to 52 rolls against 12 to 35 | With the next and the retry budget: 29.6, 7.8, 2.8 |
| `IsCongested`, or only the repetition in `requestVotes` | No change | 4 of 6 | |
| 18: lateness as a sign of `IsShortageGeneral` | Link cut: 101, 596 rolls. Full links: 7, 20 handoffs | | |
| 18: the retry budget | Full links: 1.28, 1.37 live bytes per acked byte. Link cut: 101, 122 rolls | 6 of 9, with a median of 37 rolls against 21 | |
| 9: admission | 8 times the capacity of CPUs; links: established streams' p99 2.5, 13.6 s; 0.5, 13.0 s | | |
| 10: the windows of required copies | Link cut: worst stream 7.8, 11.1 s. Full links: 1.28, 1.44 | 5 of 6, beside 3 of 6 | |

`IsCongested` has the weakest case. The model loses no packets, so it cannot notice, and the runs on packets are too few. `ReplyMargin` does not replace it: a margin
needs recent pongs, and `flow/congestion_test.go` covers the shortage in which those are lost.

## Constants and lines

| 39bfb1f → now | Lines | Code lines | Constants | Literals |
|---|---|---|---|---|
| Cluster policy | 3,208 → 3,880 | 2,391 → 2,860 | 86 → 106 | 56 → 46 |
| Of that, `core/flow` | 1,068 → 1,242 | 769 → 872 | 31 → 38 | 35 → 24 |
| Node resources | 1,301 → 1,429 | 997 → 1,100 | 52 → 54 | 27 → 21 |
| Uplink | 1,223 → 2,054 | 941 → 1,531 | 26 → 76 | 51 → 67 |
| All load control | 5,732 → 7,363 | 4,329 → 5,491 | 164 → 236 | 134 → 134 |
| Product | 57,183 → 65,639 | 45,091 → 51,613 | 896 → 1,060 | 814 → 883 |

Lines are those of Go files without tests; code lines omit blank lines and comments. A constant is a named constant that
is neither a string nor an enumeration. A literal is a number other than 0 and 1 outside a constant declaration. Both are counted from the
syntax tree, in whole files, so heartbeat intervals and the like are included.

| Part | Files |
|---|---|
| Product | `client`, `cmd/baton`, `protocol` and `internal`, without `testkit`, `mediatest`, `fakearchive` and `localstore` |
| Cluster policy | `core/flow`, `core/cluster/peers`, `core/standby`, `core/handoff`, the stall detectors, `ingest/owner_flow.go`, and `writer_send.go` and `replica_progress.go` of `core/segment` |
| Node resources | `node/pacing`, `node/cpuload`, `node/gc.go`, `connlimit/handshake*.go`, `publish/buffer.go`, `transport/strip*.go`, `quicsocket/batched_linux.go`, and `limiter.go`, `read_ahead.go` and `piece_sender.go` of `core/read` |
| Uplink | `core/uplink`, with `ratecontrol` |
