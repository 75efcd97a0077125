# K2065: audio whose timestamps jitter was replaced by silence

**Found by** a tester (a model), with gapless AAC that was stamped at each read of 4,096 samples. An MP4 file lacked 562 of 1,126 frames, and 150 of 564 with random delays
of up to 0.1 s. SRT, RTMP and `live.m3u8` had the same fault. No release had it.

**Cause.** `demux.Timeline` and `demux.AudioGrid` took one timestamp that was 30 or 45 ms off for a gap or an overlap.

**Fix.** Only jitter steps back, so a step back of 12 to 100 ms marks a track as jittering, for 60 s in `Timeline` and 3 s in `AudioGrid`. An error that jitter can explain must then
persist: for 2 s in `Timeline`, or as the mean of a window in `AudioGrid`. Without the mark, a step ahead of up to 0.1 s is a gap once the next frame confirms it.

- Requiring persistence always would leave the audio up to 130 ms early after each real gap.
- At first jittering frames kept their timestamps. A reader that counts from its first frame then added that frame's error, and heard tones 95 ms early. They now get their counted times.
- With the plain mean, the grid dropped 94 of 140,576 frames at rare stalls of 80 ms. It drops none since the mean omits a minority of frames that follow steps.

**Tests.** The jitter seeds of `TestEveryOutputHasThePicturesAndTonesOfItsSource`, `TestTimelineKeepsEveryFrameOfAudioWithJitter`, `TestAudioGridKeepsTheFramesOfAudioWithJitter`,
`TestSampleCountFollowsTheDriftOfAudioWithJitter`, `TestAudioGridWithJitterIsIndependentOfItsStart`.

**Cost.** The silence for a gap of up to 0.1 s comes one frame late. With jitter, or after an overlap of up to 0.1 s, an error of up to about 0.14 s lasts for 2 to 3 s.
A PES packet of several frames confirms its own step, so such a track can get silence for up to 0.1 s before its first step back.
