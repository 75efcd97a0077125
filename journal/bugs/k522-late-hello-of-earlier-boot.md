# K522: the late hello of an earlier boot retired the links of the current one

**Found by** a developer (a model) who repeated the tests. `TestRestartIsReportedAndReconnectsEveryLane` lost a message in 1 of 60 runs, and in at least 7 of 2,000 on two overloaded cores.

**Cause.** Every hello counted as proof of the peer's current boot. If a reader handled one only after the peer had restarted and connected, it retired
the new links. For a peer outside the map it also restored the old address, so messages expired until that peer dialed again 5 s later. It cost only time.

**Fix.** A hello closes its connection if a connection that opened later has shown another boot. Boot IDs are random, so they give no order.
A wrong decision costs one dial, because the newest connection is always admitted.

**Tests.** `TestLateHelloOfAnEarlierBootRetiresNoLink`. The first test's steps then passed 2,000 of 2,000 overloaded runs.

**Cost.** None.
