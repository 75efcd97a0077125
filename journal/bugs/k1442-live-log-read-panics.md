# K1442: a read of an open live log panicked its handler (fixed)

**Found by** a tester (a model). A slow client read a live log while its publisher caught up and skipped again. The reply ended without a last frame, and the node logged `index out of range [-1]`.

**Cause.** The second skip dropped the range from the log's record, so the next batch began above the cursor's limit. `applyLimits` cut it to no chunks, and reported success.

**Fix.** That read fails with `offset_trimmed`. The stream has those bytes. **Test.** `TestLiveLogThatSkipsPastTheLimitIsTrimmed`.
