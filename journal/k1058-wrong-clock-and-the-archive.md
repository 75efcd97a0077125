# K1058: a node whose clock is over 15 minutes off cannot use the archive (open)

**Found by** an independent tester (a model), with SeaweedFS. That node answered 503 for archived segments, and 6 of 12 deleted streams kept their objects. No byte was lost.

**Cause.** The store refuses a signature with such a date. Only a shard's coordinator purges its objects.

**Not fixed.** minio-go v7.4.1 calls `time.Now` in its signers, and has no option for another clock. A correction needs another S3 client, or a second signer that
also covers the signatures within an upload's body.

**Test.** `TestKnownIssueNodeWithAWrongClockCannotUseTheArchive`.
