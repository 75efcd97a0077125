# K1602: audio drifted if it had fewer samples than its timestamps imply

**Found by** a tester (a model), with a sound card that was 2% slow, in `live.m3u8` and MP4.

**Cause.** Each frame was compared only with the previous one, so gaps below 250 ms added up.

**Fix.** `demux.Timeline` and `demux.AudioGrid` compare the timestamps with the count of all samples, and add or drop a frame. See [the design](../normalized-frames.md).

**Tests.** `TestAudioGridIsGaplessAndIndependentOfItsStart`, `TestEveryOutputHasThePicturesAndTonesOfItsSource`.

**Cost.** At 100 ppm, one silent or dropped frame every 4 minutes. The audio of `live.m3u8` moves by up to half a frame.
