# K47: a resume behind a large acked tail takes over 2 s

Open. **Found by** the developers ([large tails](../large-tails.md), [storm](../storm.md)): 4.5 s behind 50 MiB, 11.5 s for 67 streams of
2 MiB at 100 Mbit/s, and 4 s with syncs of 600 ms. Slow links also gave a false `no_quorum`.

**Cause.** A takeover copies the tail before it sends `Resume`. Since [K109](k109-takeover-awaits-old-owner.md) it drops a slow
tail that was never acked, but it must keep an acked one.

**No safe fix reaches 2 s.** `Resume` may not lie below an acked offset, and every byte below it must be on two sites. A tail with one copy left must therefore
cross a link first, and 50 MiB need 4.2 s at 100 Mbit/s. An earlier `Resume` would confirm bytes with a single copy. Likewise the promise, the tail and the record are
three syncs, each of which depends on the one before, and may first wait for one in progress.

Sealing at the `Hello`'s `acked_offset`, and leaving the second copy to repair, would avoid the copy. It was rejected, not built: no node can verify that offset, so a faulty
encoder would make uncommitted bytes with one copy readable.

**What changed.** Since [K202](k202-slow-tail-copy-blocks-reconnect.md) a late page counts: 6 MB at 2 Mbit/s take 34 s in the simulator, not 87 s. At a round trip of 120 ms, 8 MiB take 1.1 s and 48 MiB 6.4 s.
Twice the window of unacknowledged pages changed neither, since the appends wait for the link's window and the pacer. Pages of 6 MiB made the first 0.9 s, and the second did not finish in 30 s.
A committed offset in the signed resume token would act as a watermark and avoid the copy. It was not built: it needs a new token about every 256 KiB, and only a replica that has restarted lacks a watermark. The client keeps retrying, and loses nothing.

**Test.** `TestKnownIssueLargeAckedTailDelaysAResume`: 6.9 s for 48 MiB at a round trip of 120 ms. Slow syncs have no test: one
simulated takeover with syncs of 600 ms and no load took only 1.44 s. Simulated links of 0.5 to 2 Mbit/s gave no false `no_quorum`,
but `unavailable` or no answer if one chunk needs over 3 s.
