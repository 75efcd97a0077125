# K821: the last `EXTINF` of a timeline omitted its last frame

**Found by** an independent tester (a model): at 1 or 2 frames per second, the last duration was up to 1.3 s off.

**Cause.** The last frame got the distance between the last two chunks of its segment. That is zero if both are parts of that frame, as from a pipe, or if the
segment has only one frame. At 1 Hz, such segments were listed with 1 s instead of 2 s, and with 1 ms instead of 1 s.

**Fix.** The marks also have the first chunk of a timeline's last frame and the one before it, whose step is the frame's duration. They must be adjacent: a first
version would have taken the step from the keyframe if an older replica sent the marks, and doubled the duration. Rejected: reading the payload for a playlist.

**Not a bug.** With B-frames at 1 Hz, the audio ends 1.3 s after the last decode interval. That segment has 3.6 s of audio, and is listed with 3.3 s.

**A frame that starts a log segment** kept 1 ms if it was the last HLS segment of its timeline, because its duration must not change when retention removes
the chunk before it. A descriptor now has [that chunk's timestamp](../chunk-times.md) (`TestLastSegmentOfOneFrameHasTheDurationOfThePrecedingFrame`). 1 ms remains for a timeline of
one frame, for segments from before release 4, and for a tail at whose start no fence reply ended.

**Tests.** `TestLastSegmentOfATimelineIncludesTheDurationOfItsLastFrame`, `TestMarksOfAnEarlierReleaseDoNotLengthenTheLastSegment`, `TestTrimKeepsTheDurationOfASegmentWithOneFrame`.

**Cost.** At most two more marks per timeline and log segment. Stored recordings get the new duration too. Nodes can differ by that frame during a rolling upgrade, and
while they cache the marks of an older replica.
