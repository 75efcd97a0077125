# K1545: the audit misses an emptied object (open)

**Found by** a tester (a model). With two only copies deleted and one overwritten with no bytes, the count was 2, and a read of the third got 503.

**Cause.** The audit asks only whether an object exists. By the code, `NoSuchBucket` counts as a failure of the store, and so as unknown.

**Not fixed**, and it has no test. The reply to the audit's HEAD has the size, which could be compared with the segment's length.
