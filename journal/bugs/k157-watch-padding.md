# K157: unread padding exhausted memory

**Found by** an independent tester (a model). 2,000 viewers that did not read `/watch?padding=524288` took 1.4 GiB.

**Cause.** Each request built a string and a JSON buffer of that size.

**Fix.** All replies are written from one shared slice.

**Test.** `TestWatchPaddingIsNotAllocatedPerRequest`. **Cost:** none.
