# K38: health names the wrong cause for the end of a connection

Partly open. **Found by** a review (by a model). A connection that a killed node, a drain or a move ended is listed as `reconnected`
or `closed`, and the outage counts as connected time. The backlog was also understated, which d431f0b fixed.

**Cause.** A takeover does not ask the old owner why or when its connection ended.

**Not tried**, for lack of time: that inquiry, which the withdrawn commit e548b14 has.

**Tests.** `TestBacklogIncludesTheDelayOfItsReport`, and `TestKnownIssueConnectionOfAKilledOwnerEndsAsNodeLost`, which covers
neither a drain, a move nor the connected time. **Workaround.** Compare with the nodes' logs.
