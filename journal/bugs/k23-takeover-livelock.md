# K23: can takeovers livelock?

**Found by** a model that read the history: a test's load retried without a backoff and livelocked a stream in 5 of 100 seeds, and
only that load was changed.

**Result.** Not reproduced with the node's own takeovers, which have a jittered backoff and a bounded number of retries.
`TestSimultaneousTakeoversHaveAWinner` races three sessions on the three survivors of five acceptors, 120 ms apart. All 100 seeds had
a winner without a client's retry. The slowest took 2.26 s from the first `Hello`.
