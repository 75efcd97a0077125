# K1545: the audit missed an emptied object

**Found by** a tester (a model). With two only copies deleted and one overwritten with no bytes, the count was 2, and a read of the third got 503.

**Cause.** The audit asked only whether an object exists.

**Fix.** An object that is shorter than its segment's payload counts as missing, so it is reported, or uploaded again from a local copy. The reply to the audit's HEAD has that size.
`NoSuchBucket` stays a failure of the store: wrong credentials or a wrong route can cause it too, and the advice for a missing object includes deleting its stream.

**Test.** `TestTruncatedObjectCountsAsMissing`. **Cost.** None. An object that was overwritten with as many bytes is still found only by a read (`TestKnownIssueOverwrittenObjectCountsAsMissing`).
