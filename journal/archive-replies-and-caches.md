# Assumptions about the S3 client, the page cache and cgroups

Found by a comparison (by a model) of the code with the specifications and sources that it relies on.

| Assumption | Fact | Fix | Test |
|---|---|---|---|
| `NoSuchKey` comes from the store. | minio-go assigns it to any 404 without an error document. It also takes a web page with status 200 for a deletion or an empty listing. | Only the error document counts, and a web page is an error. | `TestReplyOfAProxyIsAnError` |
| A request's body is free after the reply. | `http.RoundTripper` may still read it, while minio-go rewinds it or refills a part's buffer. | Closing the response detaches the request's body. Detaching at the reply would abort the response. | `TestRetriedUploadToGoogleSendsTheSameObject` |
| A GET of one byte is harmless. | S3 Intelligent-Tiering counts it as an access. | HEAD, and a GET only after a 404, since a reply to HEAD has no document. A listing would do both, at 12 times the price. | `TestCheckOfAnExistingObjectSendsOnlyHead` |
| A scrub reads the device. | It read cached pages, for registers and chunks alike. | Scrubs and verifications first evict their ranges. `O_DIRECT` would need aligned buffers, and lose the concurrent prefetch. | `TestRegisterScrubReadsTheDevice`, `TestChunkVerificationReadsTheDevice` |
| The CPU quota and the number of CPUs are fixed. | Both can change at run time. | Each sample reads them. | `TestChangedQuotaAppliesWithoutARestart` |

Intelligent-Tiering was taken from AWS's documentation, and not run.
