# K1052: a paused client failed with `timeout` when it woke

**Found by** an independent tester (a model). After SIGSTOP for longer than `--timeout`, `baton publish` discarded its input although the ack was in its socket,
and `baton read --follow` failed. The reader's part was a regression of K124's fix.

**Cause.** Three timers measured elapsed time, and expired before the process had read anything. [Nodes](../stalls.md) had the same mistake.

**Fix.** All three use `watchTimeout`, which counts only the time for which the process ran.

**Test.** `TestPauseOfAClientDoesNotCountTowardItsTimeout`. **Cost.** With a timeout, a client wakes five times a second.
