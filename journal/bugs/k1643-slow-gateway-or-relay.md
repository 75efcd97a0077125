# K1643, K1644: a slow gateway or relay delayed readers on other nodes

**Found by** a tester (a model), with one link at half of a stream's bitrate: reads fell behind by 10 to 20 s and more.

**Cause.** A follower replaced a source that lagged. But the next source pushed through the same gateway, and the next relay subscribed to the same slow one.

**Fix.** For 15 s after a source has lagged, a follower uses no relay, and asks its sources for pushes without a gateway (`subscribe.IsDirect`).

**Tests.** `TestSlowGatewayDelaysNoFollower`, formerly an expected failure, and `TestSlowRelayDelaysNoFollowerOfAnotherNode`. The tester's scripts measure 1.1 and 1.9 s.

**Cost.** Meanwhile each affected node opens a wide-area lane, and receives its own copy of the stream. A source of release 0.4 still uses its gateway.
