# K36: dates drifted, stayed wrong after a sleep, and overlapped

**Found by** an independent reviewer (a model), with a slow camera and a stopped process.

**Cause.** T2 corrected only a lag that was equal, within 0.5 s, in two windows of 30 s. A camera that is 2% slow gains 0.6 s in each.

| Option | Result |
|---|---|
| The client computes every anchor | Helps no released agent or direct encoder. Not built. |
| A rate in each anchor | Changes the stored format. Not built. |
| Arrivals, less the reported backlog | Chosen. A publisher without a backlog gets windows of 3 s. |

A pause is anchored at the chunk where the lag jumped, or where the client lists it. A new session starts at the previous one's end, but only if that is at most 2 s
ahead: after an hour's upload, a live session would otherwise be an hour late. That caused [K461](k461-late-anchor-spreads.md).

**Tests.** `dates_test.go` in `internal/core/read`. **Cost.** A fast clock needs many anchors, so a segment rolls when it has used its 16.
