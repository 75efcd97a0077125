# Admitting expensive work

Four kinds of work could take a node from its connected streams: frame buffers, status requests,
idle connections and TLS handshakes. Three now wait in a `budget.Budget`, a weighted semaphore with a
priority queue that can also enforce a share of CPU time. [docs/limits.md](../docs/limits.md) has the
values. "Old" is 42c205a. The runs are from `e2e/limits_benchmark_test.go`, on 32 threads with a load
average of 20 to 160 from other work, so only large differences mean anything.

## Frame buffers

300 publishers with one 4 MiB chunk each gave a peak RSS of 1,582, 2,027 and 2,104 MB, and 790, 403
and 447 MB with the budget. One heap profile then showed 183 MB live, 88 MB of it payloads. 100 RTMP
connections with an incomplete 4 MiB message held a heap of 436 MB, and now 118 and 137 MB.

| Option | Problem |
|---|---|
| Charge the congestion window before reading the payload | Not built: a slow sender would hold the window, and its upload would count as queueing delay. |
| One FIFO byte budget | Not built: 16 slow senders would block every keyframe. |
| Close any holder after a fixed time under contention | Not built: senders that all need longer would evict each other forever. |
| An allowance from the acked bitrate, and a ranked budget above it | **Chosen.** A slow sender has acked little, so it ranks last and is preempted first. |

A preempted RTMP connection loses its reservation but is still read, because it cannot resend. SRT
has only its limit per connection: a lower one would lose video during a stall.

## Requests

Ack p99 in ms of ten 6 Mbps streams, while 500 clients repeat one request on a node with two CPUs:

| Route | Old | New |
|---|---|---|
| None | 39 | 65 |
| `/metrics` | 611, 1,945, 2,721 | 70, 411, 170 |
| `/readyz` | 107 | 38 |
| `/v1/cluster` | 123 | 40 |
| `/v1/streams` | 111 | 64 |
| `/v1/streams/NAME` | 52 | 150 |
| `/healthz`, which has no limit | 153 | 110 |

Only `/metrics` is outside the noise. The cluster had three nodes; the cluster and list routes cost a
message per node. A cached metrics page was not built: clients would still get it at any rate.

## Idle connections

A plain limit on accepted connections would let anyone lock out every client. The peer listener had
such a limit, of 2,048 handshakes. The oldest idle connection is now closed instead, on every listener.

## TLS handshakes

Three nodes on one core carry 64 kbps streams, and are paused for 3 s. The first workload, 300 streams
at 30 chunks per second, did not reproduce the collapse: the old code recovered in 5 to 15 s, and the
new in 4 to 6 s. The number of connections matters, so the rest use 10 chunks per second. A dash
means not within 40 s.

| Variant | Streams | Load before, % | Seconds to half the ack rate | Seconds to no backlog |
|---|---|---|---|---|
| Old | 600, 750 | 58, 78 | 23, 21 | 33, – |
| 25% share, and drop abandoned handshakes | 600, 750 | 63, 75 | 5, 5 | 10, 13 |
| Old | 800 | 94, 78, 88 | –, 21, – | –, –, – |
| 25% and drop | 800 | 89, 90, 79 | 3, 6, 8 | 16, –, – |
| 10% and drop | 800 | 82, 83 | 4, 4 | 13, 15 |
| Drop only | 900 | 99 | 26 | – |
| One at a time, and drop | 900 | 100 | – | – |
| 25% only | 900 | 98 | 5 | – |
| 25% and drop | 900 | 99 | 6 | – |
| 10% and drop | 900 | 98 | 3 | – |

In the third run of 25% at 800 streams, ack p99 was 2 s even before the pause. The share gives nearly
all of the gain, and dropping abandoned handshakes little. 10% is no worse here,
where three shares add up on one core, but it would also slow a reconnect storm on an idle node, which
was not measured. 25% stays.

No variant reaches half the ack rate within 2 s: every client reconnects, and needs a handshake and a
takeover. Not built: a share that grows with idle CPU, and a share for the handshakes of peers.

## Connections and buffers of one stream

One stream key could hold every connection of a node with `Watch` frames, so that even its reset got 503. A limit on
`Watch` alone would have left connections without a `Hello`, waiting joins and RTMP takeovers, so every socket of a stream counts.

| At the limit | Result |
|---|---|
| Refuse the newest | A reset key keeps its signature, and its holder could keep the current key out. |
| A limit for each key generation | Whoever can reset a key collects any number of generations. |
| Close the oldest socket with the oldest key, and the owner's sockets last | Chosen. |

A closed socket counts as idle while it lingers, so a flood cannot fill the node with those either. Many keys together still can,
which is why the last 1/64 of the connections is for administration.

Each of 63 joins could also read a chunk within the session's whole allowance: 95 MiB for a 6 Mbps session. Chunks being read now
count against it together. One reader of the next chunk is exempt, because the buffers of later chunks are released only after it.
