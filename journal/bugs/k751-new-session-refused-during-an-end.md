# K751: a new session got `unavailable` during an end

**Found by** an independent tester (a model). With one of five sites down, a third of the sessions that started 0.1 s after an end were refused after 1.6 s.

**Cause.** The session preempted the end's record, and awaited the end's retry for longer than its quorum timeout.

**Fix.** That of [K750](k750-request-and-reconnect-starve.md), which gives the retry a much higher epoch. The tester's script has 65 refusals in 200 without it, and none with it.
Restarting the timeout whenever the register changes was built too, and dropped because it changed no result.

The same timeout still failed one of two concurrent key resets, in 13 of 1,500 simulated seeds. It no longer applies if the refusing record has no open segment: that
resolution needs no replica, and fails by itself without a majority.

**Tests.** `TestNewSessionAwaitsTheRetryOfAnEnd`, `TestConcurrentKeyResetsSucceedWithOneSiteDown`.

**Cost.** With a site down and slow syncs, such a race may get its final answer after more than 2 s, instead of a retryable refusal.
