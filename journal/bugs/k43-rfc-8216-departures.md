# K43: HLS departs from RFC 8216

**Found by** an independent reviewer (a model). Three departures are part of the documented contract: each option below breaks another documented promise or needs a new format.

| Departure | Options | Why it remains |
|---|---|---|
| The target duration rises. | Split every segment at the target, or always announce the longest possible one, 60 s. | A later keyframe interval is unknown. No player can join at a split, and with 60 s players stay 3 minutes behind. `target_duration` avoids it. |
| A later session removes `EXT-X-ENDLIST`. | Never end a playlist, or redirect it to that of one broadcast. | A URL without `broadcast` must show the next broadcast, and `replay.m3u8` everything retained. A redirect drops the `Authorization` header in some clients. `broadcast=ID` is final. |
| A trimmed segment has no grace period. | Unlist segments before their trim. | A node would need a second, announced start offset in the record, and a replay would no longer list all that is retained. |

**Tests.** `TestRequestedTargetDurationIsConstantWhileItCoversEverySegment`, `TestOnlyThePlaylistOfOneBroadcastStaysEnded` and `TestSegmentURLFailsOnceRetentionRemovesItsSegment`.

## Fixed: the first `replay.m3u8` of a long recording timed out

**Cause.** The request had 20 s, however much there was to scan.

**Fix.** It repeats a build that timed out if that scanned further back than the one before. Rejected: storing the marks in descriptors, which does not help stored streams.

**Tests.** `TestFirstReplayWaitsWhileItsScanAdvances` and `TestFirstReplayFailsWhenItsScanStopsAdvancing`.

**Cost.** A scan that hangs fails one build, 20 s, later. hls.js still cancels after 20 s, and deploy/nginx.conf tries another node after 30 s.
