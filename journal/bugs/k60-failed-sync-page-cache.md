# K60: bytes whose sync failed counted as a copy

Found by an independent tester (a model).

**Symptom.** With `buffered_io` and a device write error, 30,000 bytes were acked with one durable copy, and lost with that disk.

**Cause.** Linux marks the pages of a failed writeback clean. After a restart, recovery synced successfully and read them from the
cache.

**Fix.** Recovery drops the file's cached pages after its sync. Reading with `O_DIRECT` is no option, since `buffered_io` is for
filesystems without it.

**Tests.** `storage.TestStartIndexesNoRecordWhoseSyncFailed`.

**Cost.** A start after a process crash reads about one file from the device.
