# K301: the agent discarded the rest of a file

**Found by:** an independent tester (a model), from the code. A second one reproduced it.

**Symptom:** ffmpeg sent a file to `baton publish --listen` without `-re`, and the buffer was full for 14 s. The stream had
936 of 3,000 frames, and the agent exited with status 1. 39bfb1f stored all of them.

**Cause:** The fix of K1 took every input for live. After a write had blocked for 10 s, it discarded whatever arrived, and
a file arrives as fast as it is read.

**Fix:** A connection whose media time has been 10 s ahead of 1.1 times its age is not live, and is only paused.

**Other options:** Waiting only for as long as the input is ahead still loses a file in a longer outage.

**Tests:** `TestUnpacedEncoderIsPausedForAWholeOutage`. `TestAgentWithAFullBufferSaysHowMuchItDiscards` used an unpaced
ffmpeg as its live encoder, and so required this loss. It now passes `-re`, with the same assertions, and takes 20 s longer.

**Cost:** A live relay that starts with a burst above 10 s is paused too, as in 39bfb1f. A file that is sent with `-re`
cannot be told from a live source. Nor can one that never gets 10 s ahead, because `--buffer-size` holds less than that.

**Later:** [K370](k370-second-file-is-discarded.md) removed the discarding, and replaced both tests.
