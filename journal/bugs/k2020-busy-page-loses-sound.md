# K2020: a busy page stored half of its sound as silence

**Found by** a tester (a model). With 15 ms of work per animation frame, 9.7 of 20 s had the microphone's tone, and `skippedAudioMs` was 0. A task of 300 ms cost 0.2 s. 0.4 has it too.

**Cause.** Mediabunny reads a `MediaStreamTrackProcessor` with its default buffer of 100 ms, and one read at a time. Each read takes a task, which waits for the next animation frame.
The encoder filled the gaps with silence.

**Fix.** `AudioReader` has a buffer of 10 s and 256 pending reads. The newest block of the first burst sets the track's clock. At 15 and 18 ms, all 50 s have the tone.
Capture in a worker would do the same, but needs a `blob:` worker in every browser.

**Test.** `TestBrowserKeepsItsSoundWhileItsThreadIsBlocked`. **Cost.** A browser without that processor keeps Mediabunny's capture, which was not measured.

## Open: K2021

The encoder in WebAssembly takes one frame of 21 ms per round trip to the page's thread ([K1840](k1840-aac-encoder-loops.md)). At 33 ms per animation frame, 37 of 50 s have the tone, the other 13 s are counted,
and the sound is 10 s late. 0.4 stored 13.6 s of tone, without that delay. Each release that keeps two frames in flight has the encoder that loops. A fix needs Mediabunny's whole pipeline in a worker, which was not tried.

**Test.** `TestKnownIssueAudioEncoderKeepsUpWithSlowAnimationFrames`.
