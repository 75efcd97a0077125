# K300: a crash while the spool was cleared stored a file twice

**Found by:** an independent tester (a model), in 1 of 76 randomly killed uploads. A second one found the cause.

**Symptom:** `baton publish --spool-directory spool < recording.ts` was killed and run again. The stream had the file
twice, with exit status 0 and no warning.

**Cause:** After the end of the stream, `deleteSession` removes `session.json` and syncs the directory. A kill during
that sync, which is slow on a busy disk, left a spool that looked unused.

**Fix:** `session.backup` is removed last, with no sync after it. A spool that has only a backup of the same stream, whose
input file is wholly acked, resumes that session.

**What remains:** A kill between that last removal and the exit, with no disk wait in between, equals a finished run. So
does one after the removal of `session.json` if the run ended while it bypassed the spool. A permanent record would close
both, but would skip a file that is published twice on purpose.

**Test:** `TestCrashWhileTheSpoolIsClearedRepeatsNoFile`.

**Cost:** A power loss just after a finished run can restore the backup. The next run then skips the same file, and says so.

`TestKnownIssueCrashAfterTheSpoolIsClearedRepeatsTheFile` shows what remains.
