# K117: one unreadable chunk file failed the disk

Found by an independent tester (a model).

**Symptom.** An inode that failed its checksum set `baton_disk_failed`, stopped all reclamation, and could prevent a start.

**Cause.** An error from opening an old file was classified like a failed write, and reclamation stopped at its first error.

**Fix.** Such an error marks that file as damaged and requests an audit. Reclamation and recovery skip the file.

**Tests.** `storage.TestUnreadableFileCostsOnlyItsChunks`.

**Cost.** The file keeps its space until its last chunk is deleted or replaced. If it cannot be removed then, it stays until the filesystem is repaired (`storage.TestUnreadableFileIsRemovedWithItsLastRecord`).
