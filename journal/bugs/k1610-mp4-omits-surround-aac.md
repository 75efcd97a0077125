# K1610: MP4 omitted surround AAC

**Found by** a tester (a model), for the layout 2.1. A developer (a model) found the same for 7.1 from ffmpeg 9 over RTMP, which RTMP readers lost too.

**Cause.** `parseADTSHeader` did not read the program config element. 7.1 has a channel configuration that ADTS lacks, so it is stored as LATM, which no output split into frames.

**Fix.** [The format holds the element, or the configuration from LATM](../codec-headers.md). `live.m3u8` still omits both, and says so: with the element, hls.js plays no video either.

**Tests.** `TestEveryOutputHasTheAudioFormatOfItsInput`, `TestAACThatRTMPIngestStoresAsLATMIsCarried`, `FuzzAudioHeaders`.

**Cost.** None.
