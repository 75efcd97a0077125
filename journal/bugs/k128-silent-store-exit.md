# K128: a silent store delayed a node's exit

Found by an independent tester (a model).

**Symptom.** SIGTERM during a multipart upload took 61 s.

**Cause.** `Close` waited for every request, and the S3 client aborts an upload with its own timeout of a minute.

**Fix.** `Close` waits for 2 s at most. Not waiting at all would leave incomplete uploads in a healthy store.

**Tests.** `archive.TestCloseDoesNotAwaitASilentStore`.

**Cost.** An incomplete upload may stay until the bucket's lifecycle rule removes it.
