# K1001: an end did not wait for a paused node whose direct connection had no committed byte

**Found by** an independent tester (a model). A node accepted an RTMP encoder and was paused for 12 s. `baton end` exited with 0 after 0.3 s, and 0 of 120 frames were stored.

**Cause.** After an expiry, `findDirectNode` took the node from the last sealed descriptor. An empty segment leaves none, so it found no node, or the previous connection's.

**Fix.** It takes the node of the last connection, and the descriptor only from a record of the first release.

**Test.** `TestEndAwaitsTheNodeOfAnEmptySegment`. The tester's script then stored every frame. **Cost:** if that node has died, the end takes [K8](k08-fenced-direct-input.md)'s 20 s here too.
