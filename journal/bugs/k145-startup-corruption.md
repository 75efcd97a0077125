# K145: corruption that start-up found was not repaired

Found by an independent tester (a model).

**Symptom.** Two nodes logged the same chunk as corrupt at their start. The count was 0, `can-erase` approved the third, and the
read then failed at 100,000 of 500,000 bytes.

**Cause.** Only a failed read for a client or the scrubber reached repair. Start-up and compaction kept what they found to
themselves.

**Fix.** The chunk store reports every discovery through `WatchDamage`. Repair stores the segment in its inventory, which the
count and `can-erase` read, or asks for an audit if the segment is unknown.

**Tests.** `storage.TestStartNamesTheSegmentOfACorruptChunk`, `storage.TestCompactionReportsCorruptRecords`,
`repair.TestDamageThatAStartFindsIsCountedAndRepaired`.

**Cost.** A compaction verifies each payload that it copies.
