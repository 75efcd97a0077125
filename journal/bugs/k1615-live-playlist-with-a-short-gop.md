# K1615: `live.m3u8` failed with a short GOP

**Found by** a tester (a model). An ended or paused stream with keyframes 0.5 s apart, or only audio, got 400 or 503.

**Cause.** The window joined the shared feed at a keyframe without a mark, and loaded its history only at the next mark.

**Fix.** A window reads the log itself, from a segment that the index names.

**Test.** `TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification`, whose nodes all start while the log stands still.

**Cost.** A stream with SRT or RTMP readers too is demultiplexed twice.
