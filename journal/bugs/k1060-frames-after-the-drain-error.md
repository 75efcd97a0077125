# K1060: a drain discarded the frames that an RTMP encoder sent before it read the error

**Found by** an independent tester (a model). Two of 1,153 connections lacked their last 3 frames, and ffmpeg exited with 0. With SIGTERM
aimed at the last second of 24 encoders, 2 did so, and the node logged `discarded_bytes` for 17.

**Cause.** After 0.5 s the node closed the session, sent `NetStream.Failed`, and then read and discarded input for 2 s to avoid a TCP reset.
ffmpeg reads its socket only every 10 packets, so it sends further frames, or finishes without seeing the error. The agent's shutdown did the same.

**Fix.** `socket.drainInput` sends the error first, and keeps passing input to the session until the encoder closes, for those 2 s.
A disconnect for a lack of quorum is unchanged, because the node cannot check the token for a revocation then. SRT's shutdown fails the
caller's next write: none of 24 callers exited with 0 and a missing frame.

**Test.** `TestFramesSentBeforeTheEncoderReadsTheDrainErrorAreStored`. **Cost:** an encoder that ignores the error, or is silent, extends
a drain by 2 s. What it sends after that is lost, as is what its own close discards.
One that reconnects before it closes the old connection waits for those 2 s too: 2.3 s instead of 0.2 s.
