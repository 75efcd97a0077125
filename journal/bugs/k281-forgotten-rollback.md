# K281: a restart discarded the evidence of a rolled-back disk

**Found by** an independent tester (a model). A node detected that its disk was an old snapshot, and restarted. `declare-lost` of
the site with the only copy then needed no flag, and an acked stream was unreadable.

**Cause.** The check read a count of the current boot.

**Fix.** Repair stores the evidence in the field that already marks a replaced disk. It is cleared once the node is audited.

**Test.** `TestDeclarationAfterTwoRebootsNeedsTheFlagOnlyForARolledBackDisk`. **Cost:** one write for each such event.
