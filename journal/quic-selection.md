# QUIC only on the paths that need it

Current figures are in [docs/benchmarks.md](../docs/benchmarks.md#against-srt). The host was shared, at one to four times its CPUs. Link
comparisons and CPU times had four cores of their own.

## Problem

Over TCP, the frame delay p99 was 748 ms at 3% loss, 1.8 s at a round trip of 300 ms, 6.0 s behind a 10 ms queue (K16), and 7.6 s beside an upload.
e548b14 had solved that with [QUIC](quic.md) on every path. Since then the dialer was rewritten, and a storm on clean links must not pay for it.

## Options

| Option | Result |
|---|---|
| QUIC first, raced against TCP, as in e548b14 | Not rebuilt. Where UDP is blocked, or the node is of release 3, each first dial waits for the head start. |
| Start on WebSocket, and join over QUIC on every path (`--transport quic`) | Kept as a switch. It spares a bad link its late start: 701 ms beside an upload on 8 Mbit/s, against 1.2 to 15 s. On a clean link it gains nothing (256 ms against 254 to 266). |
| **The same, only where TCP falls behind** | Chosen. A clean path runs the code that it ran before, and a failed QUIC dial delays nothing, because TCP goes on beside it. |

`packets/uplink-cpu`, the nodes' CPU seconds in three alternating runs:

| Link | TCP | QUIC |
|---|---|---|
| Clean | 10.9, 11.8, 11.3 | 11.1, 12.4, 11.9 |
| 1% loss | 18.5, 19.9, 19.6 | 12.5, 11.8, 12.2, chosen by `auto` |

The 12 to 16% of e548b14 is 1 to 5% here. TCP now keeps up to 12 standby connections where QUIC keeps one, which may explain that. It was not measured apart.

## When a path changes

The evidence comes from the kernel: retransmissions, or a smoothed round trip 60 ms above the least. The scheduler's own loss signal, the order of
receipts, also fires on a busy node, whose clients would then all add a handshake. The kernel is asked only while a stream is late.

| Rule | Result |
|---|---|
| Late, and three retransmissions | At 300 ms and 0.5% loss the third came after 3.7 s, and beside an upload after 4 s. The p99 was 1.2 to 2.8 s. |
| Late, and one retransmission or a queue | 602 to 939 ms and 609 to 707 ms. But a storm of 90 streams on clean links of 12 Mbit/s dialed QUIC 120 times: a stream's first keyframe fills its own queue. |
| A further 400 ms of lateness behind a queue | No better. The burst also overflows the queue, on a connection whose smoothed round trip does not show it yet. Dropped uncommitted. |
| Late, and the input is faster than the delivery; or the pool has grown | 3 of 48 attempts on 12 Mbit/s, but all on 9, where the second keyframe arrives during the start. |
| **The same, without the largest chunk** | 1 and 3 of 48, on an overloaded host. |

Wrong guess: that a pool above five connections means loss. A standby had meanwhile grown to 12, and every moved stream of a clean storm dialed QUIC.
`TestConnectionsOfAStandbyAreNoSignOfLoss` keeps that. With the fix, three clean storms of 12 streams dialed none.

## What each further change gained

| Change | Before | After |
|---|---|---|
| The node holds no packets ("Pass on QUIC packets without waiting for the rest of their frame") | 343, 392 and 362 ms on three lossy links, one run each | 322, 368 and 346 ms, for 7 to 9% more CPU time on the owner |
| A connection that starts behind keeps 1.35 times the assumed media rate | Beside an upload on 8 Mbit/s: 10 to 17 s | 1.2 to 3.8 s in most runs, but once 15 s |
| The standby of a QUIC path is one QUIC connection | A storm of 12 streams at 1% loss, worst ack delay: 1,551; 1,113; 1,200. On TCP alone 1,438; 1,110; 1,489 | 978; 1,248; 966. On TCP alone 1,065; 1,112; 1,079, with 31 to 38% more CPU time |

The storm's figures are within their noise. On clean links they were 983; 1,128; 963 with `auto`, and 947; 1,279; 987 with `tcp`.

## Two libraries

quic-go 0.67 offers NewReno and Prague, and no interface for a controller, so the client keeps the fork, in `internal/quiclink` alone.
The node could link the fork too. It does not: the fork is untagged and based on 0.63, and the node's UDP port parses packets from anyone.

## The timeout of `TestManyHandshakesMustValidateTheirAddresses`

With the race detector and four copies on two cores, 3 of 32 and 3 of 16 runs failed in `Dial`, with no packet dropped by the kernel. The test's 200 handshakes
need 2.5 CPU seconds, so on half a core the last ones exceed quic-go's handshake timeout of 5 s. Every failed run had lasted about 6 s. Without the node's handshake limit
they need 2.0 s, and 16 runs passed in 3.5 to 5.5 s. The test now uses up the limit on unvalidated addresses with bare Initial packets, and completes only a few handshakes.

## The failure of `TestStreamKeepsUpBehindAShallowQueue`

On a loaded host 1 run of 20 ended with 24 MB unacked and six reconnects; the limit is 9 MB. The guess was a stall of QUIC, or a wrong choice of TCP. A trace
of every rate sample and change of transport showed neither. The table has the unacked MB after 50 s, of which 1.1 are in flight on an idle host. Each figure is one run.

| Condition | Unacked | Cause |
|---|---|---|
| The nodes, or the packet forwarder, paused once for about 1.5 s | 1.1, 1.1 | |
| For the last 20 s, the forwarder paused for 30 ms of every 130 | 14 | It dates a packet when it reads it, so paced packets become a burst. The queue holds five, and the sender's rate falls to about half of the link's. |
| The senders paused for 20 ms of every 40 | 28 | The link is idle meanwhile, and the stream needs 70% of it. |
| All processes paused for 30 ms of every 60 | 40 | Both. The reconnects are moves that the nodes advise. |
| Six kinds of such pauses, for 12 s only | Falls by 0.5 to 1.2 MB/s afterwards | The links leave about 1.3 MB/s. |
| Four cores, shared with the tests of two simulator packages on 16 and 24 threads | 11, 26 | |
| The same 24 threads, and the forwarder at nice -20 | 2.6 | |
| The same 16 and 24 threads, and all processes at nice -20 | 1.1, 1.1 | Chosen. The workload and the limit are unchanged. |

The test is the first of its package to run, so in `go test ./...` it meets the highest load. A sender that lacks CPU time also starts a trial of TCP, which adds about 2 s of lag here.
That is not fixed.

## Limits

- A stream's first seconds on a bad link are 0.5 to 2.2 s late, and 6.6 s at a round trip of 600 ms. The change itself discards what TCP has in flight. When it came after 4 s, the p99 at 1% loss was 471 ms.
- Beside an upload on 8 Mbit/s, little rate is left to clear that first backlog. A sender that is behind yields to the upload, and a trial of TCP costs a further second.
- Behind a 5 ms queue, 12 streams stayed within 1.4 s. Four others fell up to 4.3 s behind for 20 s while another benchmark ran on their cores, probably for the causes above.
- The kernel's counters are tested only on Linux. Other systems than Linux, macOS, iOS and Windows have none, so `auto` stays on TCP there.
- Nine links at a time on four cores add about 40 ms to Baton's p99 on a clean link. The cause was not traced.
