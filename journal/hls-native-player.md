# Chromium's own player: discontinuities and early joins

## It stopped at a rotation

**Cause.** At `EXT-X-DISCONTINUITY` the player resets its parser, and appends the next frames at the end of the longer track. ffmpeg's MPEG-TS has its audio up to 0.4 s behind the video,
so the audio of the previous timeline ends early, and the buffer has a gap. Once the player has fetched the last segment, it no longer checks its state, and so never seeks over the gap
(`HlsRenditionImpl::CheckState`). A killed encoder leaves the same gap, also over RTMP.

| Option | Result |
|---|---|
| No tag for a new SPS | Helps only a rotation, and RFC 8216 asks for the tag. |
| Move the late audio to the previous segment | That one is listed before the audio is stored. |
| Silence up to the end of the video, above a gap of two frames | 9 of 10 recordings played. The tolerance of two frames counts from the start of the last one, so 44 ms stopped it. |
| The same above one frame, rounded to the nearest frame | Chosen. |

Of 8 rotations and 5 killed encoders in Chromium 156, the player finished 0 with 3028b0d, and 13 now, with every frame. hls.js 1.7.5 finished 12 and 13.

**Cost.** The audio has up to 0.4 s of silence there. Video that ends before its audio is not padded. Segments that 3028b0d stored keep their bytes, as for [K90](bugs/k90-timestamp-steps.md).

**Tests.** `TestAudioOfAnInterruptedTimelineEndsWithItsVideo`, `TestBrowserPlaysThroughAChangeOfResolution`.

## It failed to join in the first 6 s

It fails with `DEMUXER_ERROR_COULD_NOT_PARSE` on an open playlist of fewer than three segments, a replay included. A request now waits for them: of six joins after 0.7 to 4.5 s, four failed before, and none now.
The wait ends after 15 s, since hls.js cancels at 20 s, or after 3 s without new bytes, so that an idle publisher does not delay every request.

**Tests.** `TestRequestWaitsForThreeSegments`, `TestBrowserOwnPlayerJoinsFromTheStartOfABroadcast`.
