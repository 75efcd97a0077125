# K1617: hls.js repeated the last seconds in an outage

**Found by** a tester (a model). One or two of five players sought back at each reload until the publisher returned.

**Cause.** Audio went into the part in which it arrived. hls.js adds the durations of the parts to the start of the audio, so its edge was before its position.

**Fix.** Each part has the audio that ends in it.

**Test.** `TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification`, which compares the end of the audio with that of each part.

**Cost.** A part waits for its audio, up to 0.35 s with ffmpeg's MPEG-TS. No player could show its video earlier.
