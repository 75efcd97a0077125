# K2070: pictures with wrong times made `live.m3u8` a 400

**Found by** a tester (a model). 40 pictures around a keyframe were 2,000 s ahead, beside correct audio. The reply was "more than 4096 parts". With 30 s, a segment lasted 31 s.

**Cause.** The keyframe started a session, and the timestamps returned within it. The clock removed that jump, except for 0.2 s, for which the demultiplexer held the pictures.
At the end of the session, it subtracted the whole jump from them again. Every output got those times, and the packager cut the gap into parts.

**Fix.** The end of a session subtracts only what the clock has left.

**Test.** `llhls.TestPicturesWithWrongTimesExtendNoSegment`.

**Cost.** None.
