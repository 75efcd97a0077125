# K874: a follower got `bad_offset` during an upgrade from the first release (open)

**Found by** a tester of fixes (a model), twice in one run of `promisecheck -upgrade-from` (seed 87006). A follower began at the end of an ended stream, just as a new
session started on an upgraded node. It received 8 or 28 KB of the new broadcast, all correct, and then `bad_offset` in place of the end.

**Probable cause**, not confirmed. A first-release node that forwards a record drops its history. Until the end reaches the broadcast log, nothing then shows it, and the follower
passes it. The next record shows that its offset is beyond its broadcast.

**No fix was tried**, and no test repeats it. Accepting such an offset would also accept a client's wrong one. The client can follow again from its offset.
