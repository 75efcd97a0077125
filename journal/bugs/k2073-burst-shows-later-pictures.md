# K2073: with B-frames, a pause in `live.m3u8` showed pictures up to 5 s early

**Found by** a tester (a model), with x264 and 3 pictures every 4 s.

**Cause.** The encoder sends a picture from after a pause before it, as the reference of its B-frames. A burst presented every picture of the group at once, and the latest stayed.

**Fix.** A copy that is due after the burst keeps its presentation time. It cannot be omitted, since the next stored picture may refer to it.

**Test.** `llhls.TestBurstPresentsNoPictureBeforeItsTime`. In Chromium, the picture after a pause of 7 s had appeared 4.5 s early, and is now on time.

**Cost.** If the first segment of a playlist starts with a keyframe that is due seconds later, hls.js loads it up to four times, and reports `bufferAppendNoProgress`, which is not fatal.

**Open (K2074).** A decoder still emits such a picture before the burst. ffmpeg then prefers the decode times, and shows it up to 1.9 s early. With pictures 2 to 4 s apart, Chromium shows some
up to 1.3 s early, as it did in 0.4. Omitting those bursts would stall Chromium, and leave a split segment without a keyframe.
