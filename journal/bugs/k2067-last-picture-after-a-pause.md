# K2067: the last picture of a broadcast lost the pause before it

**Found by** a tester (a model), with x265 at a variable frame rate. On SRT, the last picture was 1.7 s early. No release had the fault.

**Cause.** The end of a session removes a jump that nothing has confirmed, since ingest also marks the return from an outlier as a discontinuity. The end of a stream did the same.

**Fix.** At the end of a stream, a jump of the video by up to 10 s is a pause. Before a discontinuity it is still removed.

**Test.** `TestLastPictureOfAStreamKeepsItsTimeAfterAPause`.
