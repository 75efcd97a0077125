# K87: an immutable segment changed

**Found by** an independent tester (a model): the segments of an ended video-only broadcast gained silence when the next one had audio.

**Cause.** The search for a missing track was bound to the stream, not to the broadcast. The same mistake had a second form: a
segment that copies tables, parameter sets or a track from an earlier one changed when retention removed that.

**Fix.** The search never enters a later broadcast. A segment that has anything from earlier bytes is not `immutable`.
Rejected: making every segment with one track provisional, which would take all video-only and audio-only recordings out of CDNs.

**Tests.** `TestFinalSegmentGetsNoTrackFromTheNextBroadcast`, `TestFinalSegmentDoesNotDependOnBytesThatRetentionRemoves`.

**Cost.** Those dependent segments are cached for 30 s. A browser that plays one `replay.m3u8` from a broadcast without a track into one
with it stops there; each plays by its `broadcast` parameter.
