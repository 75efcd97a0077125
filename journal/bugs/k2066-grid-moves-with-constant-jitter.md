# K2066: `live.m3u8` drops single frames of audio with constant jitter (open)

**Found by** the tests for [K2065](k2065-audio-jitter-becomes-silence.md). Of 140,576 frames, the grid drops 174 with random delays of up to 80 ms, and 44 with capture buffers of four frames.
PES packets of many frames give it fewer timestamps, and so more noise; that was not measured.

**Cause.** `demux.AudioGrid` rounds the mean error of each 1.5 s to whole frames. If jitter moves that mean across the middle between two positions, it adds or drops a frame.

**Why it is open.** Hysteresis would end it, but is a memory without an end, so nodes that start at different times would serve different files.
Every rule with a finite memory that follows drift has such a boundary. A fix needs the correction in the log.

**Test.** `TestKnownIssueAudioGridDropsNoFrameOfAudioWithJitter`.
