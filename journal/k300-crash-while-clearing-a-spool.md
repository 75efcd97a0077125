# K300: a crash while the spool was cleared stored a file twice

**Found by:** an independent tester (a model), in 1 of 76 randomly killed uploads. A second one found the cause.

**Symptom:** `baton publish --spool-directory spool < recording.ts` was killed and run again. The stream had the file
twice, with exit status 0 and no warning.

**Cause:** After the end of the stream, `deleteSession` removes `session.json` and syncs the directory. A kill during
that sync, which is slow on a busy disk, left a spool that looked unused.

**Fix:** `session.backup` is removed last, with no sync after it. A spool that has only a backup of the same stream, whose
input file is wholly acked, resumes that session.

A run that ends while it bypasses the spool first clears that mark, so its backup counts too. The command prints `ended` before it
clears the spool. A run that has not printed it can thus always be repeated.

**No fix is possible** for a kill between the last removal and the exit, for a caller that looks only at the exit status. A process
has a last write, and after it the disk and the cluster are in the state of a finished run. The next run must treat both alike.
After a finished run it must append the file, as the manual says. A permanent record would instead skip or refuse a file that is
published twice on purpose.

Both halves were checked with real binaries and a file of 100,000 bytes:

| Experiment | Result |
|---|---|
| `strace -e inject=exit_group:error=EINTR:signal=KILL`, against an undisturbed run | Exit status 137 against 0. Both print `ended`, and `diff -r` finds their spools equal. |
| The command is run twice on purpose, with this version and with 39bfb1f | 200,000 bytes, as both manuals say. |
| The same with a build that keeps `session.backup` as a permanent record | 100,000 bytes and exit status 0: the second upload is lost. The change was discarded. |

The remaining window, from the removal of `session.backup` to `exit_group`, took 0.6 to 1.4 ms in five runs under `strace`. An earlier kill is harmless, even after `ended`.

**Tests:** `TestCrashWhileTheSpoolIsClearedRepeatsNoFile`, `TestCrashWhileABypassedSpoolIsClearedRepeatsNoFile`,
`TestSpoolIsClearedOnlyAfterTheEndIsPrinted`.

**Cost:** A power loss just after a finished run can restore the backup. The next run then skips the same file, and says so.

`TestKnownIssueCrashAfterTheSpoolIsClearedRepeatsTheFile` shows what remains.
