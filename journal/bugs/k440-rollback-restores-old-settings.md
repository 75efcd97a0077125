# K440: the rollback runbook restored an old retention

**Found by** an independent tester (a model). After an upgrade the operator raised `retention.max_age`, and later rolled one node back.
That node trimmed 11 of 24 recordings within 20 s.

**Cause.** The runbook installed the `baton.yaml` from before the upgrade, and an older node deletes by its own settings. The same line
undid a move of the archive and replaced secrets. Running the upgrade commands twice also overwrote the backup with the new release.

**Fix.** The file is neither saved nor restored. The old binary checks the current one before anything is replaced. An upgrade to the
installed binary keeps the backup. Restoring the file unless its retention or archive differs was rejected: other settings are undone as silently.

**Test.** `TestRollbackRunbookKeepsTheCurrentSettings` runs the commands of the document itself. The tester's script had a copy of those
commands, so it was adapted to the new ones, with the same assertion.

**Cost.** A rollback to the first release needs its unknown keys removed by hand.
