# K873: a broadcast did not time out while its coordinator's uplink was saturated

**Found by** an independent tester (a model), and traced by a tester of fixes. With one of three nodes at 0.5 Mbit/s, a timeout of 6 s had not fired after 31 s for 5 or 6 streams per run.

**Cause.** Only the shard's coordinator counted the timeout. Its heartbeats arrived, so it kept that role, but its rounds timed out, and its retries backed off to minutes.
A restart of the coordinator also started the timeout again.

**Fix.** Every acceptor counts the timeout from its own accept, and ends the stream one audit delay after it. That takeover is conditional on the acceptor's record, so a stale
acceptor changes nothing. Passing the whole role on was rejected: each change of coordinator scans its shards. Retention and repair therefore still wait for such a node.

**Tests.** `TestBroadcastTimesOutWithoutItsCoordinator`, `TestAcceptorThatMissedAReconnectDoesNotEndTheStream`.
At first the latter also passed with an unconditional takeover, because anti-entropy updated the acceptor in time. It now blocks that too.

**Cost.** One timer per disconnected stream on each acceptor. If nodes differ in `broadcasts.timeout`, the shortest among the acceptors applies.
