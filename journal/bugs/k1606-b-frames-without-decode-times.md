# K1606: B-frames without decode times lost their presentation times

**Found by** a tester (a model). 208 of 300 pictures of an MP4 file were up to 200 ms late.

**Cause.** The timeline made the decode times increase, and raised each presentation time to its decode time.

**Fix.** Presentation times stay. The timeline learns how far pictures are reordered, and lowers the decode times by that. See [the design](../normalized-frames.md).

**Tests.** `TestReorderedPicturesWithoutDecodeTimesKeepTheirTimes`, `TestEveryOutputHasThePicturesAndTonesOfItsSource`.

**Cost.** The first B-frames of an output, and all in `live.m3u8`, have negative composition offsets. ffmpeg delays the video of such fragments by the largest, about 0.1 s.
