# K1058: a node whose clock is over 15 minutes off cannot use the archive

**Found by** an independent tester (a model), with SeaweedFS. That node answered 503 for archived segments, and 6 of 12 deleted streams kept their objects. No byte was lost.

**Cause.** The store refuses a signature with such a date. Only a shard's coordinator purges its objects.

**Fix.** minio-go v7.4.1 calls `time.Now` in its signers, and has no option for another clock. If this node's clock is over a minute from the
cluster's, an `http.RoundTripper` signs the request again with the signer of aws-sdk-go-v2. Signing every request twice was rejected: that signer covers
other headers, and correct clocks would bear the risk with stores that were never tested. The store's certificate is checked by the cluster's time too.

**Cost.** Over plain HTTP, an upload's body is no longer signed in chunks, since those signatures depend on the first. The signed `Content-MD5` still covers it.

**Test.** `TestNodeWithAWrongClockSignsWithTheClusterTime`, in which SeaweedFS verifies the second signature of every kind of request.
