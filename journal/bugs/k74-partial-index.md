# K74: a partial index was served as complete

**Found by** an independent tester (a model). Two playlist requests 0.2 s apart, or one interrupted scan, gave a replay of 77 s
for 280 s with `EXT-X-ENDLIST`, and renumbered live segments.

**Cause.** `scanSegment` caches its prefix after each page, so that a retry continues. `findIndex` and `extendBackward` took any
entry for the whole index.

**Fix.** Both use `getCachedIndex`, which accepts an entry only if it reaches the end in its key. Otherwise the scan continues.
Caching only finished scans would also work, but a scan that outlasts one request would then never finish.

**Test.** `TestPartialScanIsNotServedAsAnIndex` fails the scan at each page. **Cost:** none.
