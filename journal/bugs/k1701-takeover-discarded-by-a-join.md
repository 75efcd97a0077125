# K1701: a client discarded a takeover in progress

**Found by:** a log of the clients' decisions in a storm of small streams (by a model).

**Symptom:** 430 of 6,000 clients ended an attempt with `timeout` before its Resume, although the node was working on it. Each paid again from the start. In one run that happened 8,100 times, and the storm did not end.

**Cause:** A busy node's heartbeats are late, and its reads too, but it answers a Join at once. The client took that for an outage that had left the old connection behind, and closed it.
Resume arrives only on that connection. A new attempt also forgot that its stream was sparse, so it dialed after a third of the usual silence, just when the node was busiest.

**Fix:** The node answers a Join on the attempt's earlier connections first. Until Resume, the Go client keeps the Hello's connection while any frame arrives on it, and a sparse stream
keeps its timeouts across attempts. The TypeScript client dials no Joins, and is unchanged. [The event queue](../event-queue.md) has the runs.

**Tests:** `TestJoinIsAnsweredOnEarlierConnectionsFirst`, `TestRequiredConnectionIsClosedOnlyIfSilent` and `TestSparseStreamDoesNotRedialAStandbyThatAnswersItsHelloLate`.

**Cost:** One more Receipt per Join and connection. Between a Hello and the first Advice, a sparse stream notices a new address 600 ms later.
