# K1126: an expired token worked for 0.3 s after a restart of the only two running sites

**Found by** an independent tester (a model), who repeated a request during the restart of [K1057](k1057-two-clocks-after-a-restart.md): 3 of 3 restarts.

**Cause.** The node learned that the clocks differ only in a periodic round, every 0.5 s, and had its quorum before that. It also passed
the result to the keyring only once the API had started.

**Fix.** The request that a node without a reference sends to each newly reachable peer now reports a later clock too, and the keyring is connected before the network starts.

**Test.** `TestTwoClocksThatDifferGiveNoTimeUntilOneIsSetOrAThirdReturns`. Only the tester's script covers the order of the start: it accepted no request in 3 restarts.

**Cost.** If all nodes restart and one clock is ahead, the others answer `no_quorum` to the tokens that have expired by that clock, until their next round.
**Limit.** A node that has reached no peer since its start checked the tokens of cluster requests by its own clock. Since the final fix of K1057, that applies only to its status.
