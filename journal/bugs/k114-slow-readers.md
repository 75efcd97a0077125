# K114: about 140 slow readers stopped the other reads of a node

**Found by** an independent tester (a model): beside 250 clients at 1 Mbit/s, no fast read or HLS segment completed.

**Cause.** Each held a batch of 1 MiB while its socket blocked, and any batch above 128 MiB in total failed, also in mid-reply.

**Fix.** From half of that limit, batches shrink with the free memory, down to one chunk. They are copied, or they would retain the
buffers of whole fetches. A batch that still does not fit is read again after 250 ms, so load delays a reply and never fails it.
Rejected: taking a batch from a blocked writer, which is inside a write of that memory.

**Tests.** `TestStalledReadersDelayNoOther`, `TestSlowReadersHoldBoundedMemory`. **Cost:** under that load, one copy and more calls for each byte.
