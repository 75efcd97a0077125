# K1400: a read error that passed erased the registers

**Found by** a tester (a model). One `EIO` on each node's register manifest, as shared storage gives, made every node delete its
intact registers. All 256 shards reported lost records, and no stream could be read again. 65 s of failed reads in running nodes did the same at their next start.

**Cause.** `EIO` counted as corruption after one attempt, and corruption deleted the directory. A marker from an earlier boot did that without any read.

**Fix.**

- Every read of the store is tried five times.
- A running database refuses the request. It counts as corrupt only after 5 minutes of failures, because a bad block must still heal.
- A start verifies marked registers, and renames them if that fails. They are deleted after the catch-up.
- A node with lost shards verifies its quarantined registers every second, and starts again with them once they pass.
- A node that finds its registers corrupt starts again within its process. That used to need an operator.

Two simpler designs were rejected. Refusing to start on an I/O error leaves a node with one bad block down until an operator acts.
Restoring at every start would roll back a node that had caught up and voted just before a crash.

**Tests.** `TestRegistersCountAsCorruptOnlyAfterALastingReadError`, `TestQuarantinedRegistersOutlastLaterFailures`, and in e2e
`TestRegistersThatNoNodeCouldReadReturnWithoutAnOperator` and `TestRunningNodeReplacesCorruptRegisters`.

**Cost.** A bad block in a database is repaired 5 minutes later than before, and requests that need it are refused meanwhile.
