# K1465: faults of a spool stored an upload twice

**Found by** a tester (a model), in three forms. Each ended with exit status 0.

| Trigger | Cause | Fix |
|---|---|---|
| A kill while a repetition opened the spool | A watermark without a manifest counted as damage, whose export deleted the record of the upload | A watermark equal to that record's end is no damage |
| The file grew after a redundant `baton end` or a key reset | The refusal exported the new bytes, and forgot the upload | The spool stays, and each run refuses until `baton spool export` |
| A full disk at the start, or one error on `session.backup` | The file was sent with no record | An upload that cannot be recorded fails. The file can be read again. |

**Tests.** `TestNoFaultOfTheSpoolStoresAFileTwice`, which fails each write and sync in turn; `TestGrownFileIsRefusedAfterARefusalOfItsFinishedUpload`.
The tester's script for the full disk expected the first run to succeed; its copy accepts a refusal there, and keeps the assertion.

**Cost.** An upload with `--spool-directory` needs three free blocks.
