# K1491: concurrent MP4 downloads of large pictures failed

**Found by** a tester (a model), before the budget of MP4 files was released. Of 32 downloads with keyframes of 6 MB, 11 got 503 or were truncated.

**Cause.** The budget gave each file 8 MiB, but the demultiplexer kept its PES buffer beside the frame's copy: up to 23 MiB.

**Fix.** A PES buffer above 2 MiB is released with its frame, as is the copy of a large chunk that starts within a packet. Each file has 16 MiB, which fits the largest picture beside the largest chunk. A wait for memory would have let one stalled download block the others.

**Tests.** `TestLargestPicturesFitTheMemoryOfAnMP4File`.

**Cost.** MP4 files can hold 512 MiB instead of 256. The buffer of each picture above 2 MiB is allocated again, which was not timed.
