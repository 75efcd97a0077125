# A standby and two failure detectors

After a silent failure a client waited 1 s or more, and then spent about as long on TCP, TLS, the upgrade,
the takeover and slow start. [reconnect-path.md](reconnect-path.md) had rejected a standby on links without
TLS or slow start, and without counting detection. Times are in ms. Runs are on an idle 32-thread machine,
one each unless a cell has several figures.

## Standby against dialing after the loss

| `max_ack_delay_ms` p99 of moved streams | Dial race (5c7a29a) | Standby |
|---|---|---|
| `silent-region-loss`, 32 kbps | 1,623 to 1,939 | 874, before sparse heartbeats |
| The same, 6 Mbps | 2,136 to 2,835 | 1,247 |
| `packets/reference-storm`, established streams | | 1,000; 1,008; 1,012 |

The medians of the last row are 645 to 772. Its slowest resumes take 640 against 340, which fits slow start on
a keyframe. With one idle connection in place of four, a smaller storm on a busy machine had a median of 978 and a
maximum of 1,460.

Readers whose own node is cut off reach 1,828 to 1,945, and others 1,237 to 1,619, against a target of 1,200.
A reader has one connection, on which slow start needs about six round trips. Not built: striped reads.

## Detection time against false moves

`packets/false-moves` has 50 uplinks with a 2 s queue and 50 with 3% loss, and pauses all nodes for 3 s.

| Rule for leaving the owner | Reconnects of 100 streams | Worst ack delay |
|---|---|---|
| 300 ms of silence | 121 | 4,847 |
| 600 ms of silence | 100 | 4,996 |
| 220 ms and the standby's notice (chosen) | 0 | 3,575 |

`BenchmarkPauseRecovery` with 600 streams is at its full ack rate in the second after the pause, which took 3 to 8 s
when every client moved ([admission.md](admission.md)). That run was at 97% load, and its backlog did not clear.

**Congestion was the case that the first version got wrong.** On separate machines with a saturated network,
over 1,300 sessions moved without any fault. Four changes followed together; their gains were not measured separately.

| First version | Problem | Now |
|---|---|---|
| Only heartbeats show that an owner lives | One retransmission timeout on their lane is a silence | Any message does |
| A session without commits or pongs is sent on | A congested node starves single sessions | Only if no session commits |
| The client alone waits 200 ms | Less than a second retransmission | 600 ms |
| An overloaded owner moves 4 sessions per second | All nodes may be overloaded | One per 2 s |

A timeout on acks alone was not built. An owner that has lost both other replicas can roll, while a takeover
would block the stream. The owner therefore asks the acceptors before it sends its clients on.

The simulator showed that a pause of all nodes also let a reader's probe expire a live lease. Replicas now leave
their own stall out of a lease's age.

## What it costs

Wrong guess: a frame every 200 ms is cheap. At 6 Mbps the acks already provide it, but it doubles the frames of
a 32 kbps stream. With it, 800 such streams took about 1.5 times the CPU time of before the standby, the uplink
scheduler and the flow controller, and `regional-storm` saturated the machine before its fault. Streams below
256 kbps now keep the 400 ms interval, and notice a silent failure 200 ms later.

## A stream's start

A tokenless `Hello` read a majority only to put an epoch into the token ([final-answers.md](final-answers.md)).

| Option | Problem |
|---|---|
| Issue the token at once, and use a concurrent read's epoch for the claim | A paused node would read after its client has left, and take a later session's stream (L4). |
| Epoch 0, and a second `Session` if refused | Every stream name that is reused pays another round trip. |
| Early data at offset 0 | After a lost `Resume` and a refusal, the client cannot tell whether its chunks were committed. |
| Read only the nearest acceptor | **Chosen.** An epoch that is too low can only be refused, and the client then asks for a majority. |

The median of the worst ack delay in a stream's first 3 s fell from 397 to 259 at a round trip of 80 ms, on a busy
machine. In `packets/reference-storm` it is 530 to 590, but the p99 is 670 to 1,600. The slow starts are in the run's
first seconds, when no link between nodes has carried data yet.

## A replica against a free choice

A freely chosen standby could be the node with the most room, but needed reservations, and fetched the tail for up to 950 ms. A replica
has the tail and warm links, and placement already balances it, so the reservations are gone. The price is that a lost region's sessions go only to its partners.
Where the standby's own copy trails, the takeover rebuilds the tail from the encoder's early data. On 30 servers the moved streams' median fell from
929 to 1,036 ms to 701 to 784, together with [the new flow control](lateness.md); the two were not measured apart there.
