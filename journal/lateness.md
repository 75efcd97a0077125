# One lateness signal

[The link budgets](flow.md) had gained a threshold for each miss, and their reactions fed each other.
[The load policy](../docs/architecture.md#load) replaces them. Figures are from [the model](load-model.md) unless they say packets.
The count of loops [did not fall](control-loops.md).

## What each change gains

| Change | Without | With |
|---|---|---|
| No corrective work in a general shortage; 5 s pause of all nodes, on packets | 20 to 38 s, 31 to 62 handoffs, 2.8 to 3.5 bytes per byte | 6.8 to 10 s, none, 2.1 |
| The retry budget; CPU starvation, on packets | 7.4 to 11 s, 42 to 96 rolls | 7.7 to 9.1 s, 14 to 48 |
| A backlog's further bytes yield; `isolation/backlog`, on packets | 967 to 2,724 ms | 459 to 598, and once 1,898 |
| Silence in several regions is the node's own fault; slow inbound link | 7.7 s | 1.7 s |
| A delayed node waits for new pongs, not for the end of its stalls; a third of the CPU | 5.0 s | 1.9 s |
| Idle windows of 2 MiB, against 8 MB or a size by round trip; storm | 1.6 to 2.2 s | 0.9 s |

## When a stream moves

A move costs about 500 ms. At a threshold of 200 ms, ordinary stalls of virtual machines moved streams that would have caught up
sooner, so it is 350. A slow server's streams therefore cannot stay much under 1.2 s, and those that it keeps at first reach 1.9.

## Admission

One node with disks for 100 streams is offered 450 for 90 s, on 6 or 12 seeds. It must commit 85, and keep established streams under 600 ms.
Two copies fit up to 130 streams, so commits alone show the capacity too late.

| Rule after a shortage | Result |
|---|---|
| No session is established while third copies trail | None ever is; all are shed at 5 s of lag, and one seed commits 78 |
| The same at all times | 226 sessions shed in a storm |
| The limit stops growing while copies trail | 100 are established, and reach 0.8 to 3 s |
| A share of the sessions stays new | The limit grows to 160, and delays to 11 s |
| Both, with 10% new | 7 of 12 seeds fail |
| Both, with 15% new (chosen) | 289 to 586 ms on all 12 |

Third copies lagged by 2 to 13 s at the end of those runs, and once by 72 s.

## What else failed

- Windows that double as in slow start; a floor of one chunk for optional traffic; ceilings that are cut again in each tick.
- Ejection without a cap, and partners that get copies before their connections are warm.
- Placement by load alone, which sent everything to a slow node because it was idle.
- Fetch windows of 256 KiB made reads 27% slower.
- No roll at all in a shortage.
- The encoder's acked offset as a commit watermark: no gain, and a client could then shorten a recovery.
