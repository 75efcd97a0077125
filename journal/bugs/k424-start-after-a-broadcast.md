# K424: a clip that started just after a broadcast had its last group of pictures

**Found by** an independent tester (a model): 13 of 300 random playlists.

**Cause.** A lookup took every chunk to last 1 s.

**Fix.** Before a discontinuity or an end, a chunk lasts as long as the previous one, as in a playlist.

**Test.** `TestStartJustAfterABroadcastGivesTheNextMedia`. **Cost:** none.
