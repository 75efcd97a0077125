# K85: a broadcast timeout removed the interrupted GOP from HLS

**Found by** an independent tester (a model): the replay had 293 of 480 video frames.

**Cause.** The first chunk after the timeout is a discontinuity, and HLS lists nothing from a discontinuity to the next keyframe.

**Fix.** If the session continues with MPEG-TS, the owner also sets the split flag, which starts a segment. A playlist that would begin
with that segment omits it, because no player can start there. Rejected: deciding in package hls, which would renumber the segments
of stored streams, and differ between releases during an upgrade.

**Tests.** `TestSessionThatContinuesAfterATimeoutStartsASegment`, `TestBroadcastThatContinuesAGroupOfPicturesStartsAtItsKeyframe`,
`TestOwnerStoresASplitWhereMPEGTSContinuesAfterATimeout`.
**Cost:** none. Streams that were stored earlier keep the gap in HLS; `/data` has their frames.
