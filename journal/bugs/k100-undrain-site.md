# K100: a site that had lost a node could not be undrained

**Found by** an independent tester (a model). `undrain ams` failed with "node ams/1 was removed".

**Cause.** A site expanded to its departed nodes too. **Fix.** `undrain` skips those, unless they are named or nothing else remains.

**Test.** `TestSiteWithARemovedNodeIsUndrained`. **Cost:** none.
