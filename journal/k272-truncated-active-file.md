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

**Limit.** A truncation between that comparison and the batch's write is still extended: `pwrite` has no condition on the size. Like other
zeroed blocks, that loss is found by a read or by the scrubber.

**Cost.** One `stat` per batch.
