# K1471: publishers that restarted together neither delivered nor named their backlog

**Found by** a tester (a model): 6 of 24 publishers, eight at a time.

**Cause.** Each start locks the spools of all streams to describe them. A publisher took such a lock on its own spool for a running publisher.

**Fix.** A run also locks `run.lock`, which no other process keeps. A start waits for any other holder, and names a spool that stays locked. It lists the spools of other streams afterwards, in the background.

**Test.** `TestBacklogThatAnotherProcessLocksIsDeliveredOrNamed`. **Cost:** such a lock can delay a start by 1.5 s.
