# K820: live joins failed at once on the status page

**Found by** a developer (a model) who traced K580. The video element failed with `DEMUXER_ERROR_COULD_NOT_PARSE`, and the page retried.

**Cause.** Chromium's media log names the inner error, "Segment queue never had any data". With only `autoplay`, the element loads while it is paused.
The failed joins whose logs were read had requested all three queued segments before playback started. Chromium treats that start as the resumption of a paused live stream.

Baton's bytes and playlists are not the cause. These are joins of a minimal live playlist with segments from ffmpeg's own HLS muxer, in Chromium 156 on loopback:

| Variant | Failed, of 40 |
|---|---|
| `autoplay` | 22 |
| With dates, with `max-age=1`, with both | 23, 28, 27 |
| Without audio; with a target duration of 2 s; with `preload=auto` | 20; 30; 30 |
| Each segment delayed by 50 ms | 0 |
| `play()` called with the source | 0 |

**Fix.** The page calls `play()`. 11 of 33 page loads had a failed join before, and 0 of 59 after. Rejected: delaying segments, which costs every viewer and
only makes the race less likely. Another page that uses Chromium's own player needs the same call; docs/http-api.md says so.

**Test.** `TestBrowserStatusPageRequestsPlaybackBeforeThePlaylistLoads` checks the precondition, because the race itself is not deterministic.
On a page without the call, 7 of 20 joins failed. `TestBrowserOwnPlayerJoinsFromTheStartOfABroadcast` makes 20 with it. **Cost:** none.
