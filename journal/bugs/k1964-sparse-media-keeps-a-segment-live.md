# K1964: sparse media from an owner's node kept an abandoned segment open

**Found by** the simulator, in 2 of 4,000 seeds, once idle media lanes carried a probe every 1.25 s. The segment was not sealed within 40 s, and its acked bytes stayed unreadable.

**Cause.** A replica counts any bytes from the owner's node as a renewal, and then asks that node. If the last were over 0.9 s old, it instead delayed its reply, and reported
the segment live if more had arrived by then. The readers' retries stayed in phase with those bytes. A sparse stream could do the same in 0.4.

**Fix.** A replica that delays its reply also asks the writer, if the segment's own renewal has expired.

**Test.** `TestSparseMediaOfOtherStreamsKeepsNoSegmentLive`. **Cost.** One more message for such a probe.
