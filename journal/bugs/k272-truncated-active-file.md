# K272: a restart forgot that the active chunk file was truncated

Found by an independent tester (a model), in the fix of K57.

**Symptom.** After a restart that preceded the repair, the index reported the lost chunks as stored.

**Cause.** A damaged active file is closed. That sets its length to the written one, which filled the lost part with zeros, so the
next start found the expected length.

**Fix.** Closing a damaged file leaves its length.

**Test.** `storage.TestTruncationOfTheActiveFileIsStillKnownAfterARestart`.

**Second part.** An append or a close between a truncation and the next check of the lengths also extended the file. Each batch and
each close now compares the file's size with its synced length first. A short file is closed as it is, and the batch goes to the next one
(`storage.TestUnreportedTruncationOfTheActiveFileIsNotHidden`).

**Third part.** A truncation between that comparison and the batch's write was still extended with zeros, and the count stayed 0 until a read
or scrub. The write restores the length only up to its own end, so each batch now also checks that the file still has its preallocated size.
A file that has shrunk is closed and scanned, and exactly its lost records are reported (`storage.TestTruncationDuringAWriteIsFoundWithoutARead`).
Marking the whole file as damaged was rejected: its intact records may be last copies.

**Limit.** A truncation in the microseconds before a preallocation, or before a write that exactly fills one, leaves no trace in the size. Like other
zeroed blocks, that loss is found by a read or by the scrubber (`TestTruncationDuringAPreallocationIsFoundByARead`).

**Cost.** Two `stat` calls per batch.

## The count omitted a lagging third copy

A third copy that lagged at its seal was uncounted for 2 minutes, so a count of 0 did not mean three copies. That had been
[deliberate](../repair.md): takeovers leave such copies all the time, and a count that is never 0 supports no alert.

| Option | Result |
|---|---|
| Count it at the routine inspection | The count is still a false 0 for 8 to 60 s. |
| Inspect every seal at once | Three lease rounds per stream in a reconnect storm. |
| Count every seal until its inspection | No message, but every roll counts. |
| The coordinator audits each seal within a second, and only counts | Chosen. One more batched audit per replica and seal, and no lease message. |

The lagging part is also reported separately, so that the alert and the removal of a node ignore it.

**Tests.** `TestLaggingThirdCopyIsCountedFromItsSealUntilItsRepair`, `TestSealWithThreeCompleteCopiesIsNeverCounted`, `deploy/alerts_test.yaml`.
