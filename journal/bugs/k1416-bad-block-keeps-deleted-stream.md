# K1416: one bad block kept the remains of a whole deleted stream

**Found by** a tester (a model). The last block of all 200 chunks stayed, although only one chunk was unreadable.

**Cause.** An erasure keeps the range between the intact records around a bad block. The deletion's own holes had left none of its records intact.

**Fix.** A deletion punches no holes in an incomplete file, and erases it at once. That range no longer includes the padding of the write before it.

**Test.** `TestBadBlockKeepsOnlyItsOwnDeletedRecord`. **Cost:** one scan of such a file for each round that deletes from it.
