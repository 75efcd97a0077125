# K1485: MP4 downloads delayed the acks of other streams

**Found by** a tester (a model). 32 downloads of an hour raised the median ack delay on two CPUs from 2 ms to 250.

**Cause.** A request had a slot, but no CPU share, and building its index checked no context. Live feeds, windows and the compression of playlists had no share either.

**Fix.** All four run in time slices of a CPU share, through `budget.Pacer`. The median is 18 ms. A playlist is compressed into a buffer, so that a stalled viewer holds no compressor.

**Tests.** `TestShortTaskOvertakesLongOnesInAShare`, `TestMP4WorkStopsAtTheFirstRefusedStep`, `TestStalledViewerHoldsNoCompressor`.

**Cost.** MP4 files get half of the CPUs, so many concurrent ones start later.
