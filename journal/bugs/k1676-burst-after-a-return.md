# K1676: the return of a region delayed and moved the streams of the others

**Found by:** a tester (a model), on 600 nodes.

**Symptom:** A region's return, or a city's restart, caused thousands of moves and late resumes among nodes that had no fault.

**Cause:** Repair was paced only during an outage, so all deferred work started in one second. The cut-off nodes had retried their expiries without a quorum,
and the last 3 s of those requests arrived together, beside the handshakes of every idle lane.

**Fix:** [One pacer](../background-pacing.md) for each kind of background job, at all times. No round starts without a reachable majority, and the handshakes are spread.

**Still open:** The handshakes of a return take about a tenth of the CPU time and the packets for a few seconds, which a node at its limit lacks.

**Tests:** `TestRegionReturnsWithoutBurstOfBackgroundWork`, `TestPacer…`, `TestIdleLaneToRecoveredPeerOpensItsConnectionsOneByOne`.

**Cost:** Beside a delayed node, each step of a routine repair or of retention waits for up to 2 minutes.
