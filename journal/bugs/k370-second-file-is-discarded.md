# K370: the agent discarded from a file

**Found by** an independent tester (a model), as a regression of K1's fix that K301's left. Two files were sent without `-re`
during an outage, and the first nearly filled the buffer. The stream had 2,569 of 3,000 frames. 39bfb1f stored all.

**Cause.** The agent discarded input that was 10 s behind, unless it had seen the connection run ahead of real time. That is
impossible in a full buffer, and a file that is sent with `-re`, or transcoded slowly, never does so.

**Fix.** The agent discards nothing, and pauses every encoder, as in 39bfb1f. It counts what a live encoder drops: each timestamp
gap of 1 s or more that the pause explains, now also one that ends at no keyframe, and the remaining delay of a connection that fails.
It prints the amount, and exits with 1. It also prints the length of each pause of 10 s or more.

| Rejected option | Flaw |
|---|---|
| A connection inherits the class of the previous one (the first fix) | A file after a live encoder or a restart was still discarded. |
| Read ahead into memory to classify the input | It needs over 20 s of media beyond `--buffer-size`, and fails for `-re`. |
| Discard only after 10 s at real time | It fails for `-re`, which the manual's examples use. |

**Tests.** `TestFileAtAnySpeedIsPausedForAWholeOutage`, `TestFramesThatADelayedEncoderDropsAreCounted`,
`TestDelayOfAFailedConnectionIsCounted`. `TestAgentWithAFullBufferSaysHowMuchItDiscards` required the loss of a file's frames.
`TestAgentWithAFullBufferKeepsEveryFrameOfAFile` and `TestAgentWithAFullBufferSaysHowMuchTheEncoderDropped` replace it.

**Cost.** Drops of under 1 s, or of only one track, are warned of but not counted. A gap in a file that is less than 10 s ahead of real
time counts as a drop if a pause precedes it; all its frames are stored.
