# K158: live playlists of one stream exhausted memory

**Found by** an independent tester (a model): 60 requests over 600,000 one-byte keyframes took 1.5 GiB.

**Cause.** Each request scanned the log segment by itself, and collected all its segments to list at most 2,000.

**Fix.** Requests share each page of a scan, and keep only the segments that can affect the window. A live playlist over more than
16,384 marks uses the CPU budget of replays.

**Tests.** `TestLivePlaylistDoesNotCollectEverySegment`, `TestDifferentPlaylistsShareEachPageOfAScan`, `TestOnlyALargeLivePlaylistWaitsForTheCPUBudget`.
**Cost:** such playlists wait for each other.
