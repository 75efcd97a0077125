# K1404: a lost file was reported at every start after its repair

**Found by** a tester (a model). `baton_disk_corruptions_total` was 1 after every start, and each start asked for an audit of all copies.

**Cause.** A replaced chunk kept its old index entry until its segment was deleted, so the missing file still had live bytes.

**Fix.** A lookup that passes a replaced entry of a damaged record has the reclaimer remove it. Repair ends with such a lookup.
Searching the index for the entries of each damaged file would read all of it for each.

**Test.** `TestRepairedFileIsNotReportedAgain`. **Cost:** none.
