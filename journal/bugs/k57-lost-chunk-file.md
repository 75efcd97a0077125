# K57: a lost chunk file was never repaired

Found by an independent tester (a model).

**Symptom.** A node lost its newest chunk file in a crash and kept its registers. The count stayed 0. After the same in a second
site, `can-erase` approved the third, and 5 of 5 streams were lost.

**Cause.** A start skipped the audit if the inventory version in the registers matched and any segment was indexed. The scrubber
visits only indexed segments.

**Fix.** The inventory stores the chunk store's position with each version. A start asks for an audit if recovery ends below it,
or if a file is missing or shorter than the index says. A read that finds a file gone excludes all its chunks. Auditing after
every start would be simpler, but costs a lookup per copy at each rolling restart.

A file can also vanish under a running node, whose audits read only the index. So it repeats the check of the lengths every second,
within 1% of the time (`storage.TestFileThatIsLostWithoutAReadIsReported`).

**Tests.** `storage.TestStartReportsEveryLossBelowThePreviousPosition`, `storage.TestReadOfARemovedFileExcludesAllItsChunks`,
`repair.TestDamageThatAStartFindsIsCountedAndRepaired`.

**Cost.** One `stat` per chunk file at a start. Earlier releases store no position, so the first start after the upgrade is
audited.
