# K272: a restart forgot that the active chunk file was truncated

Found by an independent tester (a model), in the fix of K57.

**Symptom.** After a restart that preceded the repair, the index reported the lost chunks as stored.

**Cause.** A damaged active file is closed. That sets its length to the written one, which filled the lost part with zeros, so the
next start found the expected length.

**Fix.** Closing a damaged file leaves its length.

**Test.** `storage.TestTruncationOfTheActiveFileIsStillKnownAfterARestart`.

**Limit.** An append between a truncation and the next check of the lengths also extends the file. Like other zeroed blocks,
that loss is found by a read or by the scrubber.

**Cost.** None.
