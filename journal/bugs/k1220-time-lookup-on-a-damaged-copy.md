# K1220: a lookup by time stopped at a damaged header

**Found by** the independent promise check, as `time_changed`, 3 s after bits were flipped on one disk. A read with `end_time` returned 37,116 of 351,554 bytes,
with status 200 and no mark of incompleteness. It ended at the chunk whose header that node had logged as corrupt.

**Cause.** A replica answers a request for headers with the prefix that it can read. The scan of marks continued from there. The two requests for the headers between
and after those marks took the prefix for the whole range. A short copy has the same effect. Release 3 has the same requests.

**Fix.** `readHeaders` continues until it has the range. The replica has no header at that offset, so another one answers, or the lookup fails with `unavailable`.
An intact copy costs no further request. The other readers of headers, for HLS, fences and the archive, already continued.

**Test.** `TestTimeLookupContinuesOnAnotherReplicaAfterAMissingHeader`. The simulator's disks corrupt only payloads, which is why it never found this.
