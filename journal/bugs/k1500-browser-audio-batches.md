# K1500: a browser with a microphone published in batches of 5 s, and a failure discarded the last

**Found by** a tester (a model). Frames took a median of 2.5 s to a reader. `baton end` lost 84 to 86 encoded frames, a buffer of 1 MiB ended the broadcast, and a gap in the audio moved up to 5 s of earlier audio behind it.

**Cause.** Mediabunny's resampler returns blocks of 5 s, and the interleaver held the video meanwhile. The final flush wrote to a stopped or full `Publisher`, which threw. A gap was added to every packet that came out after it.

**Fix.** `Resampler` converts each block at once. An encoded frame is always appended, also after a failure and beyond the limit; only the capture stops. Each gap has its position on the encoder's clock. Video waits only while the audio encoder is behind its input. The median delay is now 0.05 s.

**Tests.** `TestBrowserOffersTheVideoThatItCouldNotDeliver` (encoded equals stored plus offered), `TestBrowserKeepsEveryFrameWhileTracksStartChangeAndFail`, `resampler.test.ts`, `interleaver.test.ts`.

**Cost.** The buffer can exceed its limit by what the encoders hold.
