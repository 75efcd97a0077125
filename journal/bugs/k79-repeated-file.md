# K79: a repeated command stored its file twice

**Found by:** an independent tester (a model).

**Symptom:** `baton publish --spool-directory spool < recording.ts` timed out and was run again. The stream had the file
twice, and the exit status was 0.

**Cause:** The spool did not know where its chunks came from, so the file was appended behind them.

**Fix:** The manifest records the size and SHA-256 of a file input, and the position at which it starts. A run with the
same file drops the bytes that the session has, after the chunker, so flags and timestamps are those of a single run. It
fails if the session is gone, or if chunks bypassed the spool. Any other input is appended with a warning: a restarted
encoder may rightly send the same bytes through a pipe.

**Other options:** Size and modification time, or a hash of the start, could take another file for the same one and skip
its bytes. Refusing every file on a used spool would break the next broadcast after `baton end`.

**Tests:** `TestRepeatedFileIsStoredOnce`, `TestFileIsNotContinuedBehindAnotherInput`, `TestRestOfAFileStartsNoSession`,
`TestFileThatBypassedTheSpoolIsRefused`, `TestRepeatedCommandStoresItsFileOnce`.

**Cost:** With a spool, a file is read once more before it is published. Its manifest has version 3. A spool of an
earlier release has no record, and gets only the warning.
