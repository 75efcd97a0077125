# K1603: a picture with its predecessor's decode time was dropped

**Found by** a tester (a model). The rest of its GOP was damaged in SRT, RTMP and MP4.

**Cause.** The demultiplexer took an equal timestamp for the continuation of a picture.

**Fix.** NAL headers delimit pictures. One that repeats both times gets a time between its neighbors. See [the design](../normalized-frames.md).

**Tests.** `TestPictureWithARepeatedDecodeTimeIsKept`, `TestEveryOutputHasThePicturesAndTonesOfItsSource`.

**Cost.** Such a picture waits for the next one.
