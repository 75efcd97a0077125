# K1604: one late timestamp removed audio or froze the video

**Found by** a tester (a model). A timestamp that was 8 s too high cost 375 audio frames, or put 246 pictures 1 ms apart.

**Cause.** The timeline dropped or delayed every frame below the track's highest time.

**Fix.** The frames after a jump wait until something confirms it. If the timestamps return, the frames move back. See [the design](../normalized-frames.md).

**Tests.** `TestOutlierOfEitherTimestampChangesNoTime`, `TestOneLateAudioFrameRemovesNoOther`, `TestPictureAfterAPauseThatItsReceiptShowsIsNotHeld`, `TestEveryOutputHasThePicturesAndTonesOfItsSource`.

**Cost.** A real jump that neither another track nor the time of its receipt confirms delays the outputs once, by up to 1 s.
