# Pacing reads and repair

Figures are from the simulator, one run each.

## Problem

Readers and repair each adjusted a window by the duration of their fetches, and neither knew of the other or of
live traffic. The queue stood in the link, where fetches cannot take turns or be canceled: 1,024 readers on 48
nodes, behind an uplink of 90 MB/s, waited 4.8 s for a chunk.

## Sender or requester

A window at the requester needs no acks, but its only sample is a whole fetch, which includes the source's
disk and 1 MiB of transmission. It was not built. The sender paces pieces of 10 ms, and the requester acks each (b1f938f).

| Variant, each added to the previous | Longest wait, s | Duration, s |
|---|---|---|
| Before | 4.8 | 24.8 |
| Paced, three times the initial window, 32 MiB requested ahead | 5.9 | 32.5 |
| Slow start by acks; transmission time is no queue; a saturated link takes no new read-ahead | 4.6 | 27.6 |
| It also drops the read-ahead that waits | 3.4 | 27.5 |
| A node requests ahead only what it fetched in 1 s (chosen) | 2.7 | 26.8 |
| The last, without any refusal of read-ahead | 3.2 | 28.2 |

That the requester would need no limit of its own was a wrong guess: a round of turns is as long as there are
fetches, and all fetches of a stream go through one relay. The price of pacing is a slower start: 100 readers take 3.7 s, not 2.8.

## Repair

- **One window for both lanes collapsed.** They have separate connections, so live appends gave the least
  latency and hid the queue of the bulk lane, which grew to 30 MB. Acks fell behind without bound. The bulk lane has
  its own link, and keeps to 10% of the node's rate while live traffic queues anywhere. Ack p99 is then 0.5 s, on an uplink that
  carries 1.5 copies.
- **Appending whole batches** made bursts, because fetches that take turns end together: appends to a full disk waited up to
  975 ms. Appending each piece left 950, an ack after the sync 507, and no slow start once the sync is late, under 190.
- **A node-wide window remains.** A link always carries one piece, which is too much from 600 sources, and the archive has no link.
- A batch goes to the source with the fewest running fetches. This was not measured by itself.
