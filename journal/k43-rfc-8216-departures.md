# K43: HLS departs from RFC 8216 (open)

**Found by** an independent reviewer (a model). No fix was built: each option below breaks another documented promise or needs a new format.

| Departure | Options | Why it remains |
|---|---|---|
| The target duration rises. | Split every segment at the target, or always announce the longest possible one, 60 s. | A later keyframe interval is unknown. No player can join at a split, and with 60 s players stay 3 minutes behind. `target_duration` avoids it. |
| A later session removes `EXT-X-ENDLIST`. | Never end a playlist, or redirect it to that of one broadcast. | A URL without `broadcast` must show the next broadcast, and `replay.m3u8` everything retained. A redirect drops the `Authorization` header in some clients. `broadcast=ID` is final. |
| A trimmed segment has no grace period. | Unlist segments before their trim. | A node would need a second, announced start offset in the record, and a replay would no longer list all that is retained. |
| The first `replay.m3u8` of a long recording times out. | Store the marks in descriptors, or wait longer. | The first does not help stored streams, and hls.js cancels after 20 s. A retry continues from the scanned part. |

**Tests.** The `TestKnownIssue` tests of package hls show all but the third, which is `TestKnownIssueTrimmedSegmentHasNoGracePeriod` in e2e.
