# K1678: a short lack of CPU time moved most sessions of a node

**Found by** a tester (a model), in a storm of small streams: one node moved 2,025 sessions and kept 26. On 600 nodes, most moves after a region's return left healthy hosts.

**Cause.** An outlier moved twice its estimated excess at once. That estimate follows a single slow tick, and a session that arrived with a backlog counted as if it had fallen behind by all of it in one tick.
A host that was starved in bursts counted as healthy between them.

**Fix.** `peers.MovePolicy` limits the rate, and lets further sessions leave only while the lateness rises. Nodes advertise the recent worst delay of their timers. [The design](../passing-lateness.md) has the figures and the cost.

**Tests:** `TestBriefLatenessAfterTheReturnOfARegionMovesFewSessions`, `TestSmallSessionsLeaveAtALimitedRate`, `TestStandbysLeaveAHostThatWasStarvedRecently` and `TestRecentlyStarvedNodeGetsNoSessionOrCopy`.
