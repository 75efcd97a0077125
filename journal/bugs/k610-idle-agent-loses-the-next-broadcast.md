# K610: an idle agent discarded the broadcast that followed `baton end`

**Found by** an independent tester (a model), as a regression of the first fix of [K35](k35-dead-encoder-behind-an-agent.md). An encoder stopped, and
`baton end` followed 10 s later. The agent accepted the next encoder, discarded its input and exited: 120 of 240 frames were stored.
A released agent exits at the end, so its supervisor restarts it in time.

**Cause.** An idle agent had no connection, so it learned of an end, a replacement or a revocation only once it had input.

**Fix.** The agent stays connected, and its node interrupts the broadcast. Rejected: a new session after `stream_ended` (4ecc1ce), which
covered neither a replacement nor [a restart](k620-restarted-idle-agent-exports.md).

**Tests.** `TestIdlePublisherStaysConnected`, `TestIdleEncoderLearnsOfAnEndOrAReplacement`.

**Cost.** An idle agent exits up to 0.5 s later than one that sends.
