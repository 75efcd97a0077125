# K2031 and K2032: the scheduler's estimates outlived the link that they described

**Found by** a developer (a model), who applied the check of [K1655](k1655-quic-estimates-never-expire.md) to TCP. Figures are from the seeded Reno model.

| ID | Symptom | Cause | After the fix |
|---|---|---|---|
| K2031 | The round trip rose from 20 ms to 80, 200 or 400, on a link with 1% loss and without UDP. The stream kept one connection, and fell 20 s to 4 minutes behind. | The base round trip lasts 5 to 10 minutes, so every probe found a queue. | 2 to 7 s late at first, then as on that route from the start |
| K2032 | A bonded modem had faded 16 s earlier. When the other failed, the stream was 0.7 to 1.5 s late, and 11.6 s at a round trip of 300 ms. | The path got no pieces while it seemed slow. The rate at which it had been full also excused any later backlog, so it got no second connection. | 0.3 to 0.6 s; 1.2 to 3 s at 300 ms |

## Fix

- If a stream is late and its probes' round trip stays within 20 ms for 6 s, that becomes the base on trial. Unless the path then delivers 20% more, the earlier base returns, and the next trial waits for 30 s, growing fourfold.
- A bonded path that seems slow and has delivered nothing for 2 s gets a copy of one block.
- The rate of a full link is discarded once the path has delivered twice as much.

## Options

| Option | Result |
|---|---|
| A steady round trip becomes the base, with no trial | A full queue of 50 to 100 ms is steady too. The pool grew to 24 and stayed there, copies rose from 5% to 27% of the stream, and it took 25% longer. |
| An unused path forgets its estimates when the backlog is 300 ms old | It gained little, and a useless modem then raised the worst delay from 390 to 874 ms. |
| The same when the other paths fail | No gain: TCP's own window is small by then, and only use raises it. |
| **A copy of a block** | The worst delay beside a useless modem is unchanged, for up to 16 kbit/s on that modem. |

## Tests

`TestLossyLinkGetsConnectionsAfterItsRouteHasGrown`, `TestShortQueueOfAFullLinkIsNoLongerRoute` and `TestPastFadeOfAModemDoesNotDelayItsUse`.

## Cost and limits

- A link that is too slow for the stream and has a short queue gets up to 24 connections during each trial. Its backlog took up to 7% longer in 35 of 36 cases, and 14% in one.
- TCP's slow start remains after a fade. A failure 8 s after it delayed the stream by 1 s at 80 ms.
- Jitter above 20 ms hides a longer route until the base expires.

## K2033: a repeated SYN

**Found by** a tester (a model). After an outage a path showed a round trip of 1.1 to 4.2 s for 80 ms, and its next short drop cost a takeover. The handshake's time included repeated SYNs, and whole chunks gave no samples.
A whole chunk that is 500 ms faster than the base now replaces it. `TestChunkCorrectsTheRoundTripOfARepeatedSYN` shows that. It has no cost.
