# K90: timestamp steps reached HLS unmarked

**Found by** an independent tester (a model). A step back of 0.8 s, one frame 5 s ahead, and a step of only the audio were
served with no tag.

**Cause.** `mpegts.Clock` allowed any step back of up to 1 s, for B-frames without a DTS, and any return from an outlier. The
marker ignored the audio's shift.

**Fix.** A reordered frame cannot be below the track's previous peak, so a time below that, beyond 0.1 s of jitter, is a
jump. HLS moves an outlier between its neighbors, which its counting pass has found. A change of the audio's shift ends the
timeline.

A step at a segment's first audio packet was still served, and one at its second repeated a timestamp, because each segment starts a new clock.
The clock of such a segment now first gets the last two audio times of the previous one. Rejected: a tag on that segment, whose keyframe
is stored before its audio arrives.

**Test.** The samples `step-back-in-gop` and `one-frame-ahead` of `TestEverySampleIsServedFrameForFrame`, and
`TestJumpOfOnlyTheAudioEndsTheTimeline`. **Cost:** stored segments with such steps are served with other timestamps than
before.

`TestJumpAtTheFirstAudioFrameOfASegmentIsRemoved` covers the start of a segment. The last segment of each timeline with both tracks now also
reads the one before it. If that is unreadable, it is served with its stored times (`TestLastSegmentIsServedWhileThePreviousOneIsUnreadable`).
The first packet after a jump gets the previous step, so ffprobe showed an overlap of one AAC frame at 2 of 23 jump times.

**Held audio.** [Audio that a muxer holds during a pause](k310-held-audio-removes-silence.md) overlapped the silence, which live viewers get before that packet is stored.
HLS now omits it; raw reads keep it. Delaying it could overlap the audio after the pause. `TestHeldAudioDoesNotOverlapTheSilence` covers pauses of 3.5 s to the end of the stream.

The bytes of a URL must not change, and new URLs would stop players at the upgrade. So only segments whose first chunk has a time, which 3028b0d never stored, get this change.

A live viewer can still get up to one PES packet of overlap where audio resumes just before a keyframe: the segment before it was served with silence to its end. Players overwrite that.
