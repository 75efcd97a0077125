# K1607: pictures that straddle or share PES packets were wrong

**Found by** reading the code. They were damaged or merged in RTMP, MP4 and `live.m3u8`.

**Cause.** The demultiplexer delimited pictures by timestamp.

**Fix.** NAL headers delimit them, and a picture without a timestamp gets a time between its neighbors. See [the design](../normalized-frames.md).

**Tests.** `TestEachPictureIsOneSample`, `TestPicturesThatStraddlePESPacketsAreIntact`, `TestEveryOutputHasThePicturesAndTonesOfItsSource`.

**Cost.** A second search for start codes. Such streams are one picture later.
