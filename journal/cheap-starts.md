# The cost of a start, and of a small stream

**Problem:** `regional-storm.yaml` fills 20 cores before its fault (K17). At 17ebdf7 a start cost the nodes 9.3 to 10.6 ms of CPU time, and a second of a stream
of 32 kbps 1.2 to 1.8 ms. The goals were 5 ms and 0.7 ms, 2 ms for a takeover, and half the clients' cost. **They are missed.**

**Method:** ten nodes, 400 to 600 streams with four chunks per second, client TLS, data on tmpfs. Each cost is a difference between phases: the CPU clocks give the sums,
and `perf` the shares. The versions of a comparison ran at once on the same eight threads of a busy host. A figure is one run unless it lists several.
The takeover's figure is the small difference of two large ones, and varied from 1.3 to 2.9 ms among versions that hardly differ in it.

## Where a start's time goes

| Work on all nodes, at 17ebdf7 | ms |
|---|---|
| The connections to the owner and to the standby: accept, TLS (1.4), HTTP, token, first frames | 3.0 |
| Scheduler and `sysmon`: the wake-ups for 40 messages and 15 syncs | 2.5 |
| Sending and receiving peer messages, with their CBOR | 1.5 |
| Votes, with the decoding of each record by each acceptor | 0.9 |
| Register store | 0.8 |
| Frames to the client | 0.5 |

The profile is flat, and everything in it runs on cold caches: decoding a record takes 25 µs here, and 8 in a loop.

## Changes

| Change | Own gain | Kept |
|---|---|---|
| The session's read goes to the nearest acceptor, and to the others after its round trip plus 50 ms | 40 → 31 messages per start | Yes |
| A stream is sparse after 0.5 s, by its mean since the first chunk | From the code: about nine heartbeats less per start. A late node used to complete no measurement, so it served each small stream like one of 6 Mbps for as long as it was late. | Yes |
| The client reads the time of sleep once a second, or when the calendar has moved against the monotonic clock; it parses `move_to` only when that changes | 5% of a saturated client's samples were in those calls, and none are now | Yes |
| These three together | A start: 10.6 → 9.8 ms on the nodes, and 4.7 → 3.7 on the client. A stream's second: unchanged within 2%. | |
| No round is resent to an acceptor that still answers earlier requests | 300 rounds behind a queue of 3 s send 300 requests to each acceptor, and none times out. The full storm still has 3,700 to 5,400 retransmissions; each counts also if only a dead acceptor gets it. | Yes |
| A vote looks for no register of the segment that its record has just sealed | 4 → at most 1 blocking reads per takeover. They were 1% of a storm's samples. | Not yet: it shifts the timing of `TestStreamsOfASlowServerKeepUp`, whose scenario fails on three or four of eight seeds with or without it, because an owner with a full uplink ejects healthy partners. "Look for no register of a segment that the accepted record has just sealed", removed by "Read the register of a new seal in each vote again" |
| A new session's `Prepare` goes to the nearest majority | 4 messages and 2 syncs less. **Racing sessions missed their 2 s:** one undetected dead acceptor adds a hedge to every round. | No: "Ask only the nearest acceptors for a new session, and resend no request that is still queued", removed by "Send a new session's Prepare to all acceptors again" |
| Precompiled layouts for the same CBOR bytes | CBOR per start: 0.82 → 0.32 ms. In a loop: encoding 4.0 → 2.0 µs, decoding 8.3 → 4.7, mostly allocation. With `reflect.Value` in place of `unsafe`: 5.2 and 6.2. | No: 5% does not pay for a second implementation of the stored format. "Encode records and lease messages from precompiled layouts", removed by "Remove the second CBOR implementation" |

Profile-guided optimization, with a profile of a fifth of the storm, saved 2% at the start and 5% in steady state on the nodes, and nothing on the clients. It was not committed: that is one run, the profile would need upkeep, and every package is compiled again for it.

**Not built,** with the share that each could save at most:

- Encoding a request once per round, and not once per acceptor: 0.1 ms. Records already travel and are stored as bytes. Each acceptor decodes one once, for its indexes and for repair.
- TLS resumption at another node: 0.3 ms on the nodes and 0.5 on the client in an earlier prototype, which also gave up the post-quantum exchange. Go repeats the key exchange in any case, and the nodes would need a shared, rotating ticket key.
- No standby connection for sparse streams: 1.6 ms on each side, and 220 ms more for each of their takeovers.
- Batching lease messages at any load: 3 ms in that prototype, and 40 ms more per takeover. A busy host batches already.

## What yields to takeovers

While a node is unreachable and the pongs of the others are late, work for which no client waits is postponed by up to 5 s (`env.ShouldYield`).

| Postponed work | Result | Kept |
|---|---|---|
| Every roll that the periodic check finds | In the model's storm of small streams, the backlog after 8 s rose from 172 to over 866 ms | No |
| The rolls away from an unreachable replica, and the audits of new seals | That backlog was 637 ms at the median. The moved streams' p99 stayed at 1,908 ms. | No: removed by "Postpone no roll, and yield only during an outage" |
| The audits without the rolls | A backlog of over 1 s in most seeds, also when they return over 5 s. The p99 stayed. | No: removed by "Let the audits of new seals proceed during a storm" |
| Expiries, moves of descriptors, inspections that are not urgent, and the scrubbing of open segments | No figure of the model changes beyond its variation | Yes |

All of them came with "Keep rolls, expiries and repair behind takeovers while replies are late". With the second row, the full storm on 20 cores gave a p99 of 3.0, 2.9 and 1.4 s, and without any
yielding 12.4, 5.1 and 1.7 s, in turn. The host became faster from run to run, so **that shows no gain**. The run with 12.4 s had 187 expiries, and the others at most 1.

**Wrong guess:** that postponed work is free. On a node without spare CPU time it only moves the delay to a later second.

## The storm with all changes

17ebdf7 and 8c816245, which also has the other work on takeovers, load and buffers, ran in turn on a machine of their own. The unit costs used seven cores and 600 streams, and `regional-storm.yaml` 20 cores.
No run had a violation, and every storm is invalid for harness lag.

| | 17ebdf7 | 8c816245 |
|---|---|---|
| A start on the nodes, in ms | 11.7, 9.9, 10.8 | 7.9, 10.3, 11.6 |
| The same on the client | 5.1, 4.6, 4.9 | 3.5, 4.4, 4.6 |
| A stream's second on the nodes | 1.01, 0.88, 0.81 | 1.02, 0.94, 0.84 |
| The same on the client | 0.77, 0.68, 0.62 | 0.73, 0.72, 0.69 |
| A takeover on the nodes | 3.2, 1.7, 2.4 | 3.2, 3.8, 2.1 |
| Storm: moved streams' p99, in s | 3.9, 3.4, 3.6 | **14.8, 11.3, 5.1** |
| Longest resume, in s | 3.0, 3.0, 1.7 | **15.6, 12.6, 5.9** |
| Advised moves | 1,739; 663; 28 | 6,602; 5,497; 22 |
| Refusals as `overloaded` | 612, 289, 0 | 0, 0, 0 |
| The nodes' CPU seconds | 523, 524, 511 | 604, 567, 526 |

So the gain of a start is within the variation of the host, and **the storm became worse**. That was not bisected. The saturated nodes refused no session and moved thousands, each with a takeover on the same cores.
One possible cause came from here: the early estimate also replaced the 6 Mbps with which an unmeasured session counts at the target of its move. Moves no longer use it. That change was not measured alone.

With it, and with the [limits on moves of small sessions](move-cascades.md), the loss was gone. At a73f4ca5 the moved streams' p99 was 1.3, 0.99 and 3.3 s, against 30.4, 4.5 and 1.1 s at 17ebdf7, in turn.
One run of each was valid. Both builds are at the limit of 20 cores, and the worst runs are those in which the host withheld the most CPU time.

## What stands in the way

Two full TLS handshakes and their HTTP upgrades cost 3 ms, and neither can go without a slower takeover or a weaker exchange. The other 6 ms are 31 messages and 15 syncs, of which
the second `Accept`, for the first byte, is a third; rule L4 depends on it. A client's second is a quarter system calls and a quarter scheduler, for one write and one read per chunk.
