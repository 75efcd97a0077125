# K300: a crash while the spool was cleared stored a file twice

**Found by:** an independent tester (a model), in 1 of 76 randomly killed uploads. A second one found the cause.

**Symptom:** `baton publish --spool-directory spool < recording.ts` was killed and run again. The stream had the file
twice, with exit status 0 and no warning.

**Cause:** After the end of the stream, `deleteSession` removes `session.json` and syncs the directory. A kill during
that sync, which is slow on a busy disk, left a spool that looked unused.

**First fix (3028b0d):** `session.backup` was removed last, and a spool with only a backup resumed that session. A kill between the last removal and the
exit remained, 0.6 to 1.4 ms in five runs under `strace`. No order of writes closes it: after a process's last write, the disk and the cluster are in the state
of a finished run. `strace -e inject=exit_group:error=EINTR:signal=KILL` gave exit status 137 and a spool equal to that of an undisturbed run.
The manual then promised that a second run appends the file, so a permanent record was rejected, and callers had to look for the line `ended`.

**Fix:** The contract changed. The backup of a wholly acked file stays. A run whose input starts with that file resumes the session, and the node answers `Ended`,
or refuses it if another session, an end or a deletion followed. A refusal keeps the record, or a third run would store the file.

- Any other input ignores the record. Resuming the old session first would warn about bytes that are not repeated, and fail on a recreated cluster.
- The repetition connects only at the end of its input. An earlier `Ended` made it start an empty session.
- Only the last upload is remembered, which bounds the directory.

**Tests:** `TestFinishedUploadIsStoredOnce`, the others in `spool_repetition_test.go`, `TestCrashWhileTheSpoolIsClearedRepeatsNoFile`, `e2e.TestRepeatedUploadIsStoredOnce`.

**Cost:** A deliberate duplicate needs another directory or an export. A file at least as long as the previous one is hashed once more, up to that length.
