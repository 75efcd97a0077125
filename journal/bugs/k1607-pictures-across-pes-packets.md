# K1607: pictures that straddle or share PES packets were wrong

**Found by** reading the code. They were damaged or merged in RTMP, MP4 and `live.m3u8`. An output that joined after
parameter sets that were sent once had no video.

**Cause.** The demultiplexer delimited pictures by timestamp, and had only the sets since its first chunk.

**Fix.** NAL headers delimit them, and a picture without a timestamp gets a time between its neighbors. See [the design](../normalized-frames.md).
On a node, a keyframe without sets gets those that `index.m3u8` finds. Conversions on the client and live logs have no such index, and stay a known issue.

**Tests.** `e2e.TestOutputsJoinAfterParameterSetsThatWereSentOnce`, `TestEachPictureIsOneSample`, `TestPicturesThatStraddlePESPacketsAreIntact`, `TestEveryOutputHasThePicturesAndTonesOfItsSource`.

**Cost.** A second search for start codes. Such streams are one picture later. An MP4 file that needs earlier sets serves no ranges, since retention may remove them.
