# K1620 to K1623: a resumed read got other bytes with 206

**Found by** testers (models). curl mixed two MP4 files after a trim (K1620), and wget shifted the bytes of a read that started just after the last chunk (K1621).
A reconnecting ffmpeg repeated or skipped video on a `start=keyframe` URL (K1622), and a follower with only `Range` ran into the next broadcast (K1623).

**Cause.** Each request resolved its URL again, and the check for a different result omitted MP4 files, the followed broadcast, and clients that ignore `Accept-Ranges`.

**Fix.** A request whose range starts at 0, as a player's first does, is redirected to the resolved offset and broadcast. Any other client gets its own bytes or an error:
an MP4 file has the check of a raw read, and 409 instead of the whole file, whose rest wget would append. A follower that names no broadcast stops with an error at the end of the one that has its last byte, unless that is the latest.
A raw read whose start is still provisional after 3 s is `unavailable`.

| Other option | Why not |
|---|---|
| Redirect every request | Plain curl follows no redirect. |
| Refuse each resumed follower outside the latest broadcast | It would lose the rest of a broadcast that certainly belongs to it. |

**Tests.** `TestResumedReadHasTheUninterruptedReplyOrFails` cuts seven forms of URL at a random byte, for curl, wget and two versions of ffmpeg, across a next broadcast and a deletion.
`TestMP4WhoseStartHasMovedIsSoughtOnlyThroughItsRedirect`, `TestRangeHeaderSelectsBytesOfARecording`. `TestRawReadWaitsForTheChunkAfterItsStartTime` and `TestMP4HasEverySessionAndCanBeSought` asserted the two replies with 200, and now assert the errors.

**Cost.** A player's first request takes one more round trip and lookup. Below the minimum release 5 no redirect names a broadcast, so a player that reconnects in an earlier one stops at its end.

**Still open.** An MP4 file that was not final is [K1842](k1842-mp4-that-is-not-final.md). wget takes an orderly close within a chunked body for its end, which no reply can prevent.
