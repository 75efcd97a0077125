# The first second of a live reader

## Problem

On separate machines a live reader of e548b14 had its first chunk after 920 ms at the median, and its worst delay was 1,200 without any fault.
The target was half of each. Times are in ms.

The first guess was a slow subscription. But `baton bench remote` runs a stream's readers on the machine of its broadcaster, and 80% of the readers follow a stream of the west.
Their round trip to the nodes in central, north and east is therefore 120 to 160, not the 40 of the access link. The worst delay is part of the start too: it belongs to a
chunk that was produced while the reader connected.

## Round trips

The client's round trip is a. A quorum read, q, and the round trip to the owner, r, are each about 100.

| Step | Before | Now | a = 40 | a = 140 |
|---|---|---|---|---|
| TCP and TLS | 2a | 2a | 80 | 280 |
| `GET /healthz`, which tells a paused node from one that waits for a quorum | a | In the same write as the read | | |
| The read request, and the first byte | a | a | 40 | 140 |
| Record | q | q | 100 | 100 |
| Subscription and missed chunks | r | During q | | |
| **Floor before** | 4a + q + r | | 360 | 760 |
| **Floor now** | | 3a + max(q, r) | 220 | 520 |
| A lane to the relay, without gateways | 2r and slow start | None | | |
| Slow start of the client's connection, for a chunk of 62 KB at an MTU of 1,500 | 2a | 2a | 80 | 280 |

A new connection cannot take less than 3a, and the record must be read after the request to learn the latest broadcast. **At a = 140 the floor of 520 is thus above the target
of 460.** The trace explains 760 of the 920; the rest was not reproduced on one machine.

## Changes

| Change | Gain alone |
|---|---|
| The client pipelines the read behind its probe, if no other handshake is pending. A node of any release answers both in order. | a. With nodes of 3028b0d and a = 140, the median was 476, against 663 for the client and nodes of 9c3aafe. |
| The relay asks the nearest acceptor for the owner, and subscribes without a record. The owner uses its own. Reads still wait for the chosen one. | In the model, start p50 385 to 308, and p99 690 to 640 |
| Gateways ([reader-handoff.md](reader-handoff.md)) | In the model, start p99 1,013 to 640 |

On real processes 16 readers followed 8 streams on 15 nodes. Each cell is the median and the maximum of one run, on a host whose load average was 40 to 140.

| | a = 40 on packets: start | Worst delay | a = 140 without slow start: start | Worst delay |
|---|---|---|---|---|
| 9c3aafe | 441; 1,099 | 456; 1,175 | 663; 1,037 | 638; 973 |
| e548b14 | 391; 730 | 397; 687 | 663; 797 | 639; 735 |
| Now | 388; 692 | 435; 648 | 549; 630 | 493; 567 |
| Now, on a busier host | 420; 528 | 647; 1,245, with acks of 2,314 | 601; 687 | 550; 631 |

So the far readers are within 30 to 80 of their floor, and neither figure is halved. On packets the expected gain of 40 to 120 does not show at the median in these runs.

## Not chosen

- **No probe after TLS.** A proxy completes the handshake for a paused node, and the read's own timeout is 6 s.
- **Padding while the record is read.** By calculation it saves at most q, and 60 at a = 40, for 44 KB to every reader. With a = 140 the same padding costs a round trip.
- **Sending chunks before the record.** The reply's header names the broadcast, and a deleted stream must give an error.

## What remains

A read that starts at the latest keyframe first takes four steps in turn: the record, a probe of the replicas, the owner's committed offset, and the chunk headers. It then reads the
record again. These were counted and not measured. The second read could reuse the first.
