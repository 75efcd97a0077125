# K1541: an upload took 200 bytes of memory per chunk

**Found by** a tester (a model), on real processes. Three publishers of 1-byte chunks, 6 MB in all, raised the uploaders' peak memory from 172 to 941 MiB.

**Cause.** An upload collected all headers of its segment, encoded the index, copied it, and read up to 2 MiB of payload, which may be 2 million chunks, at once.

**Fix.** `localCopy` keeps only the first offset of each page. It encodes the index, and reads the payload, one page of 1,024 chunks at a time. The verification does the same.
Rolling a segment at a chunk count was rejected, since stored segments would stay as they are.

**Test.** `TestUploadMemoryIsIndependentOfTheChunkCount`.

**Cost.** The headers are read from the local index twice, and twice more for a read-back.
