# K90: timestamp steps reached HLS unmarked

**Found by** an independent tester (a model). A step back of 0.8 s, one frame 5 s ahead, and a step of only the audio were
served with no tag.

**Cause.** `mpegts.Clock` allowed any step back of up to 1 s, for B-frames without a DTS, and any return from an outlier. The
marker ignored the audio's shift.

**Fix.** A reordered frame cannot be below the track's previous peak, so a time below that, beyond 0.1 s of jitter, is a
jump. HLS moves an outlier between its neighbors, which its counting pass has found. A change of the audio's shift ends the
timeline. One case remains: a step of only the audio at exactly a segment's first audio frame gets its tag one segment late.

**Test.** The samples `step-back-in-gop` and `one-frame-ahead` of `TestEverySampleIsServedFrameForFrame`, and
`TestJumpOfOnlyTheAudioEndsTheTimeline`. **Cost:** stored segments with such steps are served with other timestamps than
before.

`TestKnownIssueJumpAtTheFirstAudioFrameOfASegmentIsTaggedLate` shows what remains.
