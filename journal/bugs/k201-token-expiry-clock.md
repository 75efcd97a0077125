# K201: one wrong clock decided when tokens expire

**Found by** an independent tester (a model). A node that was 2 hours ahead refused a valid token, and one that was 30 minutes
behind let an expired one delete a stream. [The client's part](k201-second-opinion-on-expiry.md) is separate.

**Cause.** Expiry, `nbf`, the deadline of an open connection, a revocation's `expires_at` and the wait for a due `end_time` read the node's own clock.

**Fix.** They use `clock.Estimator`, as chunk times do. An offset that is copied periodically would be wrong after each step of the clock.

**Test.** `TestTokensExpireByTheKeyringsClock`. **Cost:** one or two events per request with a valid signature.

The tester's script passes unchanged. Its control twice failed in its setup, because it read a node's memory map before the program
was loaded. A copy that waits for that passes, with the same assertions.
