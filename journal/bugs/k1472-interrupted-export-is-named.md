# K1472: an interrupted export was named as undelivered after its bytes were delivered

**Found by** a tester (a model), with a third interrupt. Publishing that file stored 2 MB twice.

**Cause.** The export wrote under its final name.

**Fix.** It writes `*.partial`, and renames that when it is complete. The next process deletes a partial file. A spool with a complete export is never delivered; a crash just after the rename leaves a second file with the same offset.

**Test.** `TestInterruptedExportLeavesNoFileToPublish`. **Cost:** one more sync per file.
