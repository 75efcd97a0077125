# K1492: one token could take the whole budget of live frames

**Found by** a tester (a model). Ten streams of 0.8 MB with one reader each made a node refuse every further stream on RTMP and `live.m3u8`.

**Cause.** Admission ended at three quarters of the budget, eviction began only above all of it, and neither knew tokens.

**Fix.** Each account has the tenant that opened it. A tenant that holds a sixteenth of the budget less than another is always admitted, and eviction takes the largest account of the largest tenant. Without that margin, a full node with one token per stream would evict a stream for each new one.

**Tests.** `TestTenantThatHoldsMostYieldsToOthers`.

**Cost.** An evicted stream also loses the readers of other tokens, which must reconnect. Twelve tokens that act together can still fill the budget.
