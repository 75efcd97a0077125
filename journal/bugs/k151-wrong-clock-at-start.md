# K151: a node that started with a wrong clock misdated broadcasts

**Found by** an independent tester (a model): `started_at` and all chunks were 30 minutes late for good.

**Cause.** The node used its own clock until most clocks agreed. That took 0.5 s after a start, and never happened with two sites.

**Fix.** Peers also reply with the time that they have confirmed, and a node without one asks each peer as soon as that is reachable. That takes one round trip, and
a takeover at least two. Delaying readiness was rejected: two nodes that both restart could wait for ever, since nothing shows which of them is wrong.

**Test.** `TestNodeThatStartsWithAWrongClockTakesTheTimeOfItsPeers`. **Cost.** One request per peer at a start.
