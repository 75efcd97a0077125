# K104: deleted bytes stayed until the hourly sweep

Found by an independent tester (a model).

**Symptom.** After a name was reused within 10 s, or the coordinator restarted, all bytes were still on every disk after 100 s.

**Cause.** The last segment of a deleted stream has no register. Only one message freed it, which needed the record to be still
deleted, and a task in the coordinator's memory.

**Fix.** A purge is pending while the stream's trim register is below its record's start offset. Both are durable, and scans and
reports compare them. If registers do not cover that range, every node is told to check its copies of the stream. The message is
only a hint: a node deletes a copy on its own quorum read of that segment's ID, so a later broadcast's bytes stay. Creating
registers for deleted descriptors would have added rounds to a deletion, and a crash between them.

**Tests.** `TestReusedNameFreesOnlyTheDeletedBytes`, `TestDeletionOutlastsARestartOfItsCoordinator`.

**Cost.** Streams that an earlier release deleted are purged once more after the upgrade.
