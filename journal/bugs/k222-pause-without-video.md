# K222: a pause gave segments without video

**Found by** an independent tester (a model), as a regression of the fix of K40, with an open H.264 GOP or one above 4 MiB.

**Cause.** Every pause was split, but HLS cannot repeat such a group.

**Fix.** A pause is split only if its group can be repeated. Otherwise the playlist waits for the video, or for the split at 60 s: K40 remains there.
Rejected: a higher limit, since two copies of a 10 s group in every 4 s would be five times the stream's bitrate.

**Test.** `TestPauseInAGroupThatCannotBeRepeatedLeavesNoSegmentWithoutVideo`. **Cost:** none.
