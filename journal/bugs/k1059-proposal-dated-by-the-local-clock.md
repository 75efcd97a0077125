# K1059: an owner's wrong clock made an outage count as connected time

**Found by** an independent tester (a model). After an outage of all nodes, a connection's `ended_at` was the restart if its owner's clock was ahead.

**Cause.** That time falls back to the record's `ProposedAt`, which was the only date in a record that came from the local clock.

**Fix.** It uses the estimate, as the others do.

**Test.** `TestWrongClockOfAnOwnerDoesNotMakeAnOutageConnectedTime`. **Cost:** none.
