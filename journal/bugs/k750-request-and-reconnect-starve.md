# K750: an end and a nearby reconnect starved each other

**Found by** an independent tester (a model), without any fault. Of 60 ends, deletions and key resets, 12 got 503, and 36 `Hello`s of the fenced publishers got `unavailable`.
The request's node was in the nearest majority of the reconnect's node, whose rounds were four times as fast.

**Cause.** The request had precedence (L7) only at its own acceptor, which failed every round of the reconnect. Each such round still raised the other promises, so the
epoch that the request had chosen before its backoff was always too low.

**Fix.** Before a backoff, a takeover with precedence skips as many epochs as all retries of a reconnect can take. Granting precedence to a losing `Prepare` was rejected: the backoff
can outlast it, and a refused request would delay reconnects.

**Test.** `TestRequestAndNearbyReconnectDoNotStarveEachOther`: 6 of its 300 seeds failed before the fix.

**Cost.** Such a retry raises the epoch by eight times the node count.
