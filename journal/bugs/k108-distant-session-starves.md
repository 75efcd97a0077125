# K108: a new publisher on a distant node never took over

Found by an independent tester (a model).

**Symptom.** With 120 ms to the other sites, the new session got `session_replaced` every 1.2 s, and each attempt disconnected the old one.

**Cause.** The fenced publisher reconnects at once, and yielded for two of its own round trips. The distant takeover needs four of its
longer ones when there is a tail.

**Fix.** Rule L7. An acceptor that has promised a displacing claim declines other claims until its record arrives, for 0.6 s after each
renewal. An acceptor may always decline, so the rule cannot affect safety, and the models need no change: to them it is a lost message.

| Other option | Result |
|---|---|
| A longer backoff in the reconnect | Not built. It cannot tell whose promise it met, and its first `Prepare` may already preempt. |
| A fixed hold of 1 s | Not built. Too short for slow disks and tails, and longer than needed for a dead proposer. |
| Precedence for displacing claims only | Seed 341663942017 never finished: new sessions waited for the copy of a 121 MB tail, and declined its proposal. That copy now has precedence too, and a takeover that waits for it stops renewing. |

**Tests.** `TestDistantRequestDisplacesAReconnectingPublisher`, `TestReconnectOutlastsThePrecedenceOfADeadProposer`.

**Cost.** A reconnect or expiry waits up to 0.6 s for a displacing request whose node has died. Acceptors of earlier releases give no precedence.
