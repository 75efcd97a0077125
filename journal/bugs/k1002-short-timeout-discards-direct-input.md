# K1002: a short timeout discarded the direct input of a paused node

**Found by** an independent tester (a model). With `broadcasts.timeout: 5s`, the node of an RTMP encoder was paused for 15 s, and 40 of 120 frames were stored.

**Cause.** An operator's end waits 20 s for a silent node, but the end by timeout did not.

**Fix.** If a direct connection ended with `node_lost` or `no_quorum`, the timeout is at least those 20 s. A longer fault is [K8](k08-fenced-direct-input.md).

**Test.** `TestShortTimeoutAwaitsOnlyASilentNodeOfADirectEncoder`. The tester's script then stored every frame.

**Cost.** With a timeout below 20 s, the broadcast of a crashed node ends that much later.
