# K40: playlists stopped growing while video paused

**Found by** an independent reviewer (a model), with a screen capture, which sends no frame while nothing changes.

**Cause.** Only a keyframe, or 60 s without one, ended a segment.

**Fix.** After 2 s without video, audio splits segments every 4 s, [if the last group of pictures can be repeated](k222-pause-without-video.md).

| Video in those segments | Outcome |
|---|---|
| None | The replay played. Live, with a 22 s pause, a playing hls.js stalled for good when the video returned, and one that joined in the pause failed with `bufferAppendError`. |
| The last keyframe, as for a late track | Shows an old picture for the whole pause, and corrupts the frames after it. Not built. |
| Generated skip frames | Needs slice headers for each profile, and nobody can join at them. Not built. |
| Every frame since the keyframe, one tick apart, at both ends | Chosen. Both players played through, and ffmpeg decodes the frames after the pause unchanged. |

An open GOP of H.265 starts at a CRA picture, whose unchanged repetition did not decode. The copy is a BLA picture, which restarts the count.
Only ffmpeg has decoded the result.

H.264 has no such picture type. In a trial that repeated its open GOPs unchanged, all four clips decoded wrongly in ffmpeg: two lost a frame, and two had six
frames that the input lacks. A correct copy needs rewritten slice headers, also for the frames after the pause. That was not built, so this is a documented limit.

It costs two groups of pictures for each 4 s, at most the bitrate of a moving picture with a 2 s keyframe interval. A display may show an
earlier frame for one refresh at a segment boundary: a tester counted 3 to 20 per stream with `ffmpeg -fps_mode cfr`.

**Tests.** `TestVideoPauseDecodesWithoutErrorsFromEverySegment`, and the segment counts of the samples `video-pauses*`.
`TestOneSegmentSpansAVideoPauseInAnOpenGOP` checks that the late playlist has every frame.
