# K1481: repeated parameter sets turned 2.6 MB into 8 GB

**Found by** a tester (a model). One keyframe with 256 PPSs of 4 KB, 8,000 small ones without any, and one RTMP reader exhausted the memory. Direct ingest stored 51 MB for 430 KB of such input.

**Cause.** Every keyframe got a copy of all sets, and a feed collected the frames of a whole batch before it charged them.

**Fix.** `mpegts.SetCopyLimiter` bounds the copies by the input. The demultiplexer passes on each frame as it completes, and it is charged before the next. See [the design](../output-budgets.md).

**Tests.** `TestWorkIsLinearInOddStreams`, with the three shapes of parameter sets.

**Cost.** A stream beyond the limit has no frame output.
