# K1: the agent lost video after 89 s of outage

**Found by:** a review of the project (by a model).

**Symptom:** With default flags a 120 s outage lost 29 s of video, while the agent printed "nothing is dropped".

**Cause:** The buffer was 64 MiB of memory. Once it was full the agent stopped reading, and the encoder dropped frames
that nobody counted.

**Fix:** For any input but a regular file, the oldest chunks above 32 MiB go to unlinked files in the user's state
directory, up to 4 GiB. No live chunk touches the disk. At a full buffer the agent pauses its encoder for up to 10 s,
counts the timestamp gaps that this causes, and then discards up to a keyframe. It prints the amounts and exits with
status 1. A pipe is only paused, with a warning, because it may carry a file.

**Other options:** A spool by default makes every live chunk wait for a sync, and publishes old video days later.
Discarding after 1 s counts every frame, but threw away 7 s that ffmpeg and GStreamer would have held in their sockets.

**Tests:** `TestBacklogOverflowsToDiskWithoutASync`, `TestDefaultAgentKeepsEveryFrameAcrossAKilledOwnerAndALongOutage`,
`TestPipeIsNotPausedDuringALongOutage`, `TestAgentWithAFullBufferSaysHowMuchItDiscards`,
`TestFramesThatADelayedEncoderDropsAreCounted`.

**Cost:** Up to 4 GiB in the state directory during an outage. An encoder that would have queued more than 10 s behind a
full buffer now loses that input. Frames that an encoder drops in those 10 s without a gap in all tracks are warned of,
but not counted.

**Later:** The discarding lost parts of files, and was [removed](k370-second-file-is-discarded.md) with its test. The agent counts the encoder's drops instead.
