# K159: the remuxer's queue was outside the memory limits

**Found by** an independent tester (a model). 300 connections with 4 MiB of frames before a sequence header took over 1.5
GiB.

**Cause.** Only incomplete messages were counted. The output buffer also kept the size of its largest frame.

**Fix.** The queue counts against the same 192 MiB, and the buffer is released above 256 KiB. The first attempt flushed the
queue of a connection that was closed for this limit. It still reached 1.5 GiB, since the frames then waited for their
commit, so that queue is now discarded, like an incomplete message.

**Test.** `TestQueuedInputIsBounded` and `TestFramesThatWaitForASequenceHeaderAreReportedToTheLimiter`. **Cost:** one
allocation per frame above 256 KiB.
