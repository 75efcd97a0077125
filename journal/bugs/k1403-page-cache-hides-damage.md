# K1403: the page cache hid corruption from repair and the scrubber

**Found by** a tester (a model). Of two chunks that were corrupt on the device, repair replaced only the first, and the count returned to 0.
After a crash the scrubber found none.

**Cause.** Repair skipped the chunks that a cached read returned. And an uncached read evicted only its own blocks, which the kernel ignores
inside the large folios that the readahead of a scan creates.

**Fix.** Repair compares with `ReadUncached`, and verifies a copy whose sources ended early. An uncached read always evicts whole 2 MiB ranges, which also covers `FindEnd` with `verify`, the output
of a compaction, and the reads of a backup program. Scans read the device too.

**Tests.** `TestChunkVerificationReadsTheDevice`, now after a sequential read, and `TestRepairDoesNotTrustThePageCache`.

**Cost.** The scrubber evicts more cached chunks of other streams.
