# K1494: the outputs refused a stream with a new PPS in each picture

**Found by** a tester (a model), before the limit on parameter sets was released. A static picture with 100 PPS IDs per GOP got `bad_request` from MP4, RTMP, SRT and `live.m3u8`.

**Cause.** The demultiplexer copied and charged all sets for each change of one.

**Fix.** A change updates the sets in place. The `Format` is copied only at a keyframe or a complete collection, since the outputs describe a track only there.

**Tests.** `TestNewPPSInEachPictureIsWithinTheLimits`; the odd stream "changing sets of keyframes" still reaches the limit.

**Cost.** None.
