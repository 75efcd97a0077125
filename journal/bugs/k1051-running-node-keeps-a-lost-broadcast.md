# K1051: a running node served a lost broadcast as the new one

**Found by** an independent tester (a model). Three of four sites followed the "Lost records" runbook, while viewers kept polling the fourth.
It answered 200 with the lost record, and after the name was used again, with the lost bytes.

**Cause.** The read path and HLS cache by name and offset, since a log never goes back. It does when its record is lost.

**Fix.** The minimum epoch of [K401](k401-segment-id-after-lost-records.md) rises whenever that can happen, and reaches every node. The read path then starts a new state
for each stream, with another key in the chunk caches, and HLS clears its caches at the next snapshot.

**Tests.** `TestRunningNodeForgetsABroadcastWhoseRecordWasLost`, `TestPlaylistOmitsTheIndexOfALostBroadcast`.

**Cost.** Caches are cold after an accepted loss. A CDN keeps the segments that it has, and a reader that continues at its old offset is not told of the loss (`TestKnownIssueReaderOfALostBroadcastGetsNoByteOfTheNext`).

**Still open.** A request names only a stream and an offset, and both repeat after the loss. A fix would put the broadcast's first epoch into segment URLs and into the resumed read of both clients.
It was not tried, and would not cover a plain `offset` or `Range`.
