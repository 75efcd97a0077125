# K1483: tiny audio frames took over 100 times their size

**Found by** a tester (a model). One PES packet with 2 million Opus frames, and two thumbnail requests, exhausted the memory.

**Cause.** All frames of a chunk were collected in three slices. MP4 had no memory budget, and the live outputs counted neither a frame's structure nor the PES packet that it kept alive. `Demuxer.marks` was not counted either, and `track.setFormat` encoded an initialization segment at each change of the audio format.

**Fix.** A PES packet has at most 16,384 frames, which are passed on before the next is parsed. Each owns its bytes, and `Frame.CountHeldBytes` is what every budget counts. Pending marks are counted and limited. An MP4 track encodes each description once.

**Tests.** `TestWorkIsLinearInOddStreams`, `TestBudgetCountsTheMemoryOfOddStreams`, `TestLimitsAdmitTheExtremesOfRealEncoders`.

**Cost.** One more copy of the audio.
