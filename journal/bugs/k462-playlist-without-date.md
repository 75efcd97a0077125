# K462: a session's first segment had no date

**Found by** an independent tester (a model): two live playlists under faults lacked `EXT-X-PROGRAM-DATE-TIME`.

**Cause.** With a slow disk, chunks commit for seconds before the record with their anchor is chosen. Readers knew only recorded anchors, so a lookup by time also counted back from the present.

**Fix.** The owner's reply with the committed offset also has its anchors. Waiting for the record would delay playlists by the same fault.

**Test.** `TestChunkHasItsTimeBeforeItsAnchorIsRecorded`. **Cost.** About 30 bytes per anchor in that reply.

This is also the cause of [K421](k421-clip-ends-at-discontinuity.md).
