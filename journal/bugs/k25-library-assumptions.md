# K25: wrong assumptions about the kernel and libraries

**Found by** an independent tester (a model), who compared the code with outside specifications.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Under a CPU quota of 1, a saturated node measured 50% and admitted more streams | `GOMAXPROCS` is at least 2 | Read the cgroup's quota at the start | `TestUtilizationIsRelativeToTheAvailableTime`, `TestQuotaIsTheLeastOfAllAncestors` |
| The same under `nice` | Nice time counted as idle, the node's own too | It counts as busy for a nice process | `TestNiceProcessThatFillsItsCPUIsSaturated` |
| Surround Opus without a sequence header was stored as stereo | `MultichannelConfig` was ignored | It sets the channel count | `TestMultichannelConfigDescribesOpusWithoutASequenceHeader` |
| An upload to Google Cloud Storage held the whole object in memory | The S3 client buffers it to compute the MD5 | Read the local copy twice | `TestUploadToGoogleDoesNotBufferTheObject` |

The quota was tested with cgroup files in memory, and Google's endpoint with a mock. **Cost:** that second read.

**Not changed.** A link takes an idle BBR connection's window for 10 packets, although the kernel keeps it. That only delays the first write.
