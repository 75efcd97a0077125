# K1501: one track ended a browser's whole broadcast

**Found by** a tester (a model). Video that began after 10.7 s, a window of 1366x668, or a new sample rate ended the stream. A track without samples stopped Chromium's player.

**Cause.** Every error called `end`. Audio could not precede video, the H.264 level was chosen by pixels and not macroblocks, Mediabunny's source refuses a new format, and the PMT listed every configured track.

**Fix.** Each track has its own capture, which is replaced when it fails after a sample, and stops alone. The tables list a track from its first frame. The level follows macroblocks, and a picture above 3840x2160 is scaled.

**Tests.** `TestBrowserKeepsEveryFrameWhileTracksStartChangeAndFail`, `video_encoding.test.ts`, `frame_writer.test.ts`.

**Cost.** A microphone now stays on air when the camera or the shared screen ends. A change of the audio's format loses the block that shows it and those during the restart.
