# K127: one `ENOMEM` failed the disk

Found by an independent tester (a model).

**Symptom.** One failed `pwrite64` set `baton_disk_failed` until a restart.

**Cause.** Every write error was fatal.

**Fix.** A write that the kernel refuses for lack of resources is repeated. A failed sync stays fatal, since it may have dropped
data.

**Tests.** `storage.TestWriteIsRepeatedAfterALackOfMemory`.

**Cost.** None.
