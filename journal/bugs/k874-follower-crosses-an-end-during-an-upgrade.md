# K874: a follower got `bad_offset` during an upgrade from the first release (partly fixed)

**Found by** a tester of fixes (a model), twice in one run of `promisecheck -upgrade-from` (seed 87006). A follower began at the end of an ended stream, just as a new
session started on an upgraded node. It received 8 or 28 KB of the new broadcast, all correct, and then `bad_offset` in place of the end.

**Cause.** In both cases a first-release node had proposed the end, so the broadcast log lacked it. A first-release acceptor reports the next record without its
history, so nothing showed the end until a later record did. The simulator gives the same error in two ways; the run does not tell them apart.

1. A new follower was bound to the broadcast after the last logged end, which was no longer the latest. Fixed: it is bound to the latest session, as without a logged end.
2. A follower of the ended broadcast passes the end, because the record does not show whether its session followed an end or replaced another session. Fixed: while a first-release node
   runs, an upgraded node logs such an end before it creates the next session. Every reader that sees that session thus finds the end in the log.

Logging it in the takeover was built first, and failed: its own promise keeps L3 from confirming the ended record, and B1 forbids logging an end that may not be chosen.
Remembering the ends that a reading node has seen would miss some, and accepting the offset would also accept a client's wrong one.

**Open.** The end is still unlogged if it is not confirmed when the session is created, or if the append fails, or its upgraded proposer fails before it. The client can follow again from its offset.

**Tests.** `TestNewFollowerIsBoundToTheLatestBroadcastDespiteAnUnloggedEnd`, `TestFollowerStopsAtAnEndThatAFirstReleaseNodeProposed`, `TestKnownIssueFollowerStopsAtAnUnloggedEnd`.

**Cost.** While a first-release node runs, a new session on an ended stream whose record has no history takes up to four more round trips.

**Closed:** nodes of releases 1 and 2 are now refused, and the code and tests for mixed clusters are deleted; see [the release gate](../release-gate.md).
