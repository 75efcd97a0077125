# K1822: a reader waited 6 s for the response of a failed node

**Found by** a tester (a model), on 150 and 600 nodes: reads were 7 to 8.4 s late, nearly all of them at a reader's start.

**Cause.** A Reader watches its node only once the body has begun. A node that paused or was cut off between the probe and the response left only `responseHeaderTimeout`.

**Fix.** After 0.4 s without a response, the Reader runs a round of probes that starts at its node, and moves if another node wins it.

**Tests.** `TestReaderLeavesASiteThatFailsBeforeItsResponse` and `TestReaderAwaitsTheSlowResponseOfALiveNode`.

**Cost.** A response that takes 5 s costs its node three more handshakes.
