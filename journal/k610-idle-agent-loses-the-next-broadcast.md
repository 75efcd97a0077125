# K610: an idle agent discarded the broadcast that followed `baton end`

**Found by** an independent tester (a model), as a regression of [K35](k35-dead-encoder-behind-an-agent.md). An encoder stopped, and
`baton end` followed 10 s later. The agent accepted the next encoder, discarded its input and exited: 120 of 240 frames were stored.
A released agent exits at the end, so its supervisor restarts it in time.

**Cause.** An idle agent has no connection, so it got `stream_ended` only once it had input, and that error was final.

**Fix.** If the input after the pause begins with a discontinuity, as a new encoder connection does, no chunk is sent before `Resume`, and
`stream_ended` starts a new session. Rejected: the same for continued input, which would undo the end, or for `session_replaced`,
which would take the stream from a live backup.

**Test.** `TestOnlyNewInputAfterAnEndStartsANewSessionOfAnIdlePublisher`.

**Cost.** Such input waits one more round trip. `baton end` does not stop an idle agent; a revocation or key reset refuses it.
An agent that was replaced or lost its token while idle still exits only at its next input, and reports that input as unacked.
`TestKnownIssueIdlePublisherRefusesInputAfterItsReplacement` shows the replacement.
