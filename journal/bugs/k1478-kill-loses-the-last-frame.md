# K1478: SIGKILL loses the last frame that the agent has received (open)

**Found by** a tester (a model). With a kill 50 ms after the last input byte, the last video frame was in neither the stream nor a file: 6 of 6 times with RTMP, and 4 of 5 with SRT. After 300 ms, 0 of 14.

**Cause.** Only chunks reach the spool, and `media.Chunker` holds a frame until the next one, or for 200 ms.

**Why it is open.** A `Flush` after each RTMP message would change the chunks, since the audio that follows a frame shares its chunk. SRT and pipes do not mark the end of a frame,
so the spool would need a record for the bytes of an open chunk. Neither was tried.

**Test.** `TestKnownIssueCompleteFrameReachesTheSinkBeforeTheNextFrame`.
