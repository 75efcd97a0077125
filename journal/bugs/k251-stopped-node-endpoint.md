# K251: a stopped node hid a move of the archive

Found by an independent tester (a model).

**Symptom.** Two nodes had the new endpoint and the third stayed down. The backlog was 0, with 0 of 12 objects in the new store.

**Cause.** The fix of K246 accepted a segment's store while any node, even a stopped one, had last reported that endpoint.

**Fix.** The descriptor's field is now `ArchiveIDs`, and lists every endpoint at which the object was found. A segment is in the
backlog while a reachable node has another.

**Tests.** `TestBacklogShowsANewEndpointThroughoutItsRollout`.

**Cost.** 9 bytes per endpoint. A segment that was archived while a site with its own endpoint was down is checked again at its
return.
