# Verifying an upload without downloading it

Every object was read back, which doubled the bytes exchanged with the store. Local copies are dropped
after the upload, so the replacement must also hold for a store that ignores checksums.

| Evidence | Why it is not enough alone |
|---|---|
| The store accepts `Content-MD5` | So does a store that ignores the header. |
| It returns the checksum or a matching ETag | It could have copied that from the request. With a KMS key, the ETag is not a digest. |
| It rejects a deliberately wrong checksum | That says nothing about this object, or about the assembly of its parts. |

A node requires the size, the ETag and the rejection, and otherwise reads the object back. Against
SeaweedFS 4.18 it downloads nothing. The cost is one HEAD request and two MD5 passes per object, one
in the S3 client and one for the ETag. Their CPU time was not measured, and AWS was not tested.

A wrong guess: the first upload to SeaweedFS timed out, and `Content-MD5` was the suspect. It took
13.2 s with and without the header. The server blocks its second write until about 15 s after its
start, so the test server's readiness check now writes twice.

## Google Cloud Storage

For that endpoint's name alone, the S3 client ignores the part size. It held a whole segment of 128 MiB in memory, and
sent it in one request, whose ETag never matched the expected multipart one. So each such object was read back.

| Option | Result |
|---|---|
| Multipart through the client's low-level calls | Not built. Google documents that the ETag of such an object is not an MD5, so it would still be read back. |
| Expect the ETag of one request | Not enough: four uploads would hold up to 16 GiB at the largest segment size. |
| Compute the MD5 in a first pass over the local copy, and stream one request | Chosen. Against a mock, 128 MiB allocate under 16 MiB, and nothing is downloaded. |

A purge also deletes objects that were never uploaded, so `NoSuchKey` now counts as success. The real service was not tested.
MinIO needed no change, with or without Object Lock.
