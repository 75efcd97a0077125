# K35: a dead encoder behind an agent stayed `live`

**Found by** an independent tester (a model). The encoder died, its agent kept running, and the stream stayed `live` with no event.

**Cause.** Only the end of a connection interrupts a broadcast, and the agent's connection stayed open.

**Fix.** After 6 s with no input and nothing unacked, `baton publish --listen` closes its connection, and resumes the session at the
next input. The stream is `disconnected` and times out as usual, on nodes of any release.

**Rejected.** The withdrawn commit e548b14 has an `idle` state in the node. It covers every publisher, but released clients do not
know that value, and it interrupts programs that rightly send a chunk only now and then.

**Tests.** `TestIdlePublisherDisconnectsUntilItsNextWrite`, `TestPublisherIsNotIdleBeforeItsInputInAGapOrWithUnackedBytes`.

**Cost.** The first chunk after a pause waits for a reconnect. An idle agent learns of an end, a replacement or a revocation only at its next input or its exit.

**Remaining.** A silent pipe, an agent of an earlier release, and an agent that has had no input yet still keep a stream `live`. A silent
direct encoder is still interrupted after 30 s.
`TestKnownIssuePublisherWithoutInputDisconnects` shows the case without input. A fix must also change
`TestPublisherIsNotIdleBeforeItsInputInAGapOrWithUnackedBytes`, which asserts that connection.
