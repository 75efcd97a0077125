# K874: a follower got `bad_offset` during an upgrade from the first release (partly fixed)

**Found by** a tester of fixes (a model), twice in one run of `promisecheck -upgrade-from` (seed 87006). A follower began at the end of an ended stream, just as a new
session started on an upgraded node. It received 8 or 28 KB of the new broadcast, all correct, and then `bad_offset` in place of the end.

**Cause.** In both cases a first-release node had proposed the end, so the broadcast log lacked it. A first-release acceptor reports the next record without its
history, so nothing showed the end until a later record did. The simulator gives the same error in two ways; the run does not tell them apart.

1. A new follower was bound to the broadcast after the last logged end, which was no longer the latest. Fixed: it is bound to the latest session, as without a logged end.
2. A follower of the ended broadcast passes the end. Open: the record does not show whether its session followed an end or replaced another session.
   A node could remember the ends that it has seen, but it may miss one. Accepting the offset would also accept a client's wrong one. The client can follow again from its offset.

**Tests.** `TestNewFollowerIsBoundToTheLatestBroadcastDespiteAnUnloggedEnd`, `TestKnownIssueFollowerStopsAtAnUnloggedEnd`. **Cost.** None.
