# K1600: the audio of an MP4 file was early after each gap

**Found by** three testers (models). After five restarts of an encoder, Chromium played a tone 1.5 s early.

**Cause.** A gap was one long sample. Its decoder outputs 1,024 samples, and the player appends the next frame.

**Fix.** `demux.Timeline` fills the gap with silent frames. See [the design](../normalized-frames.md).

**Tests.** `TestAudioGapIsFilledWithSamples`, `TestEveryOutputHasThePicturesAndTonesOfItsSource`.

**Cost.** About 2 kB per second of silence.
