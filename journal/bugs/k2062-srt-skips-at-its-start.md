# K2062: SRT can skip once at its start on a long path

**Open. Found by** a tester (a model), at a round trip of 200 ms.

**How it shows.** A reader starts up to a GOP behind, and skips at 3 s. In the model, the start adds 1.5 s at 6 Mbit/s over 200 ms, 2.6 s at 12 Mbit/s over 300 ms, and 2 to 3.3 s with 150 ms of jitter. 0.4 had no such delay.

**Cause.** [The window](../srt-congestion.md) starts at 4 packets and grows by about 60% in a round trip. A faster growth overflowed the queue of a slow link.

**Test.** `TestKnownIssueFastStreamStartsWithoutASkipOnALongPath`.
