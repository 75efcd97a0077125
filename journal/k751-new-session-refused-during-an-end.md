# K751: a new session got `unavailable` during an end

**Found by** an independent tester (a model). With one of five sites down, a third of the sessions that started 0.1 s after an end were refused after 1.6 s.

**Cause.** The session preempted the end's record, and awaited the end's retry for longer than its quorum timeout.

**Fix.** That of [K750](k750-request-and-reconnect-starve.md), which gives the retry a much higher epoch. The tester's script has 65 refusals in 200 without it, and none with it.
Restarting the timeout whenever the register changes was built too, and dropped because it changed no result.

**Test.** `TestNewSessionAwaitsTheRetryOfAnEnd`. **Cost.** None further.

**Limit.** With syncs of 80 ms as well, a simulated session can still get that retryable refusal after 1.9 s.
