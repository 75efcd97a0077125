# K47: a resume behind a large acked tail takes over 2 s

Open. **Found by** the developers ([large tails](large-tails.md), [storm](storm.md)): 4.5 s behind 50 MiB, 11.5 s for 67 streams of
2 MiB at 100 Mbit/s, and 4 s with syncs of 600 ms. Slow links also gave a false `no_quorum`.

**Cause.** A takeover copies the tail before it sends `Resume`. Since [K109](k109-takeover-awaits-old-owner.md) it drops a slow
tail that was never acked, but it must keep an acked one.

**No fix was tried**, for lack of time. The client keeps retrying, and loses nothing.

**Test.** `TestKnownIssueLargeAckedTailDelaysAResume`: 6.9 s for 48 MiB at a round trip of 120 ms. Slow syncs have no test: one
simulated takeover with syncs of 600 ms and no load took only 1.44 s. Nobody tried to reproduce the false `no_quorum`.
