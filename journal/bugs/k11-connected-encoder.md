# K11: an encoder that outlasts an interrupt is cut

**Found by:** the developers (models), as a documented limit.

**Symptom:** An encoder that is still connected 2 s after Ctrl-C in the agent is disconnected, and the rest of its
output is not in the stream. The agent says so, and exits with status 1.

**Cause:** The interrupt must end the agent, and nothing in RTMP or SRT tells an encoder that is about to stop from one
that never will.

**What is lost:** Only what the encoder had not delivered. Both listeners pass on every complete message that has
arrived, and the agent commits it.

**Options:** Waiting for the encoder breaks the documented exit: a script that stops the agent first would hang, and a
service manager would kill it, which loses the backlog and leaves the stream open. A second interrupt is documented to
exit at once, so it cannot serve as the cut. A longer timeout only moves the cut.

**Tests:** `TestShutdownKeepsEveryFrameThatAConnectedEncoderDelivered`,
`TestKnownIssueEncoderThatStopsAfterTheAgentLosesItsEnd`.

The first test also caught a regression. Once `ErrShutdown` became a `GracefulError`, the RTMP reader unwrapped it, and
the agent exited with status 0 after a cut. The reader now keeps that type.

**Amounts:** The error has the duration that the agent received from the encoder, and the bytes that it discarded: an incomplete
message, and what arrived after the cut. See `TestErrorOfACutEncoderHasItsAmounts` and `TestIncompleteLastMessageIsReportedWithItsSize`.

## An encoder with a backlog (fixed)

**Symptom:** An encoder that had stopped before the interrupt was cut too, if its link needed over 2 s for the rest. With 10 s of 1.1 Mbps
on a 0.6 Mbps link, the agent stored 200 of 300 frames over RTMP, and 121 intact ones over SRT.

**Cause:** The 2 s ran whether or not the encoder had delivered what it produced before the interrupt.

**Fix:** They restart while the agent's link monitor finds the link saturated, for up to 20 s, the time for which `baton end` waits for a backlog.
Both cases now store 300 frames, and exit with 0.

**Test:** `TestInterruptWaitsForTheBacklogOfAnEncoder`.

**Cost:** An encoder that keeps sending over a saturated link, or into a full buffer, is cut after 20 s and not after 2 s.

What remains is the output of an encoder that keeps running, and a backlog that needs over 20 s or whose link is down. Each is reported, with exit status 1.

**Closed as a limit.** The remaining bytes follow the user's interrupt, so [guarantees.md](../../docs/guarantees.md#direct-input) lists them, and the expected-failure test is gone.

## A backlog of over 20 s (fixed)

**Cause:** The wait for a saturated link ended after 20 s, whatever the link still carried.

**Fix:** Beyond that, it lasts while the timestamps are before the interrupt and advance, or a full buffer blocks them. A second interrupt now ends it without loss of what was read.

**Test:** `TestInterruptCutsNoVideoFromBeforeIt`. **Cost:** the exit takes as long as the backlog. A link that is down at the interrupt is still cut after 2 s.
