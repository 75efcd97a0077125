# Who closes a segment whose owner died

## Problem

The watermark of the last acked chunk can die with the owner. If the encoder does not come back,
that chunk is readable only after a takeover without an encoder, and the 5 s lease is longer than
the 3 s that readers are promised. So a waiting reader starts the takeover itself, once the replicas
say that the owner is silent. A simulated test with nine following nodes then took 4.7 s.

## Options

Read lag of that last chunk: 120 ms between all sites; owner crashed, paused or restarted; 200 seeds
each. A run stops at its first sample above 3 s.

| Version | Typical | Runs above 3 s, of 600 | Worst |
|---|---|---|---|
| Every node uses `promised + 1` and retries higher | 2.6 s | 234 | 6.2 s |
| Random epoch within 16, and yield to a higher one | 2.1 s | 233 | 5.0 s |
| Plus: wait for the owner's probe reply, and reread for 0.8 s | 2.5 s | 14 | 4.3 s |
| Instead: a replica with an overdue renewal delays its probe reply until the limit, now 1.4 s; longer backoff after a tie | 1.8 s | 8 | 3.8 s |

The first guess was that duelling proposers explained everything. They explained the worst cases
only. Most misses were a probe that arrived just before the limit, was told "live", and came back a
whole polling interval later. The last row is what runs. Its remaining misses were not traced; two
nodes drawing the same highest epoch is the likely cause.
