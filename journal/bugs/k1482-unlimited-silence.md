# K1482: gaps in the audio made live.m3u8 generate unlimited silence

**Found by** a tester (a model). One part with 20,000 AAC frames 9 s apart, and one request, exhausted the memory.

**Cause.** The limit of 60 s applied to each gap, and the window was charged only after a batch of frames.

**Fix.** The limit applies to the part, and each part is charged. Silence may still pass the end of the part's video, which audio that leads the video needs after a pause. The size and number of parts have limits too.

**Tests.** `TestWorkIsLinearInOddStreams`, with the shapes "audio gaps" and "random times".

**Cost.** None.
