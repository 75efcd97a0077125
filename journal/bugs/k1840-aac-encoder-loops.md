# K1840: a loud sound after silence stopped a browser's audio for good, and the broadcast could not end

**Found by** CI. The camera page showed "the AAC encoder is 1000 blocks behind", and stayed at "Delivering the rest". It repeated in 2 of 4 runs that shared 4 CPUs.

**Cause.** The FFmpeg in `@mediabunny/aac-encoder` 1.66 (a development version, Lavc 63.25) never returns from some frames, and its worker spins. The input that the page had sent
to the worker hung it at the same frame in Node.js, without load. A full-scale sound that follows a faint hum triggers it. Load only varies the samples, by gaps in the capture.
Ten seconds later the full queue failed the track, and the end waited for that queue without a limit.

**Wrong guesses.** A starved worker: it needs 2 ms per frame of 21 ms. A worker that the debugger leaves paused: 840 starts under load all succeeded. Random noise and beeps did not trigger it.

**Fix.** The package uses 1.64.0, which has FFmpeg's earlier coder (Lavc 62.23). That encoded 190,000 frames of generated and recorded input, of kinds that hang 1.66 within 50 to 12,000.
No encoder is trusted to return, either. One that is 10 s behind gets no input until it has caught up, and one that returns nothing for 10 s is replaced. `skippedAudioMs` counts both, and neither fails the track.
An end waits for an audio or video encoder only while it returns frames.

**Tests.** `audio_encoding.test.ts`, whose first test fails with 1.66, and `video_encoding.test.ts`.

**Cost.** 1.64.0 has one frame in its worker at a time instead of two, so it falls behind if the page's round trip to the worker averages over 21 ms.
A replacement loses the 10 s that the stalled encoder held. Mediabunny cannot stop a worker that spins.

**Other browser tests under contention.** `waitForPlayback` took a jump of the position for playback, so a slow join could fail with "no video was decoded"; it now counts no jump. That cause is inferred from players
that were at 32 s with 50 frames. Each window also loaded Chromium's address bar, which was two thirds of a launch's CPU time. With four tests on 4 CPUs of a host that is overloaded fivefold or more,
the tests with 12 pages or with every sample at once still exceed their time limits while they make progress.
