# K1821: a publisher that returned to an isolated node waited for its timeouts

**Found by** a tester (a model), as a regression from 0.3: acks of 2.2 s for links that drop during a partition.

**Causes.**
- An isolated site hears only itself, and is late, so it took the shortage for general and sent no client to its standby.
- It named only reachable nodes as standbys: none for a takeover, and one after another as heartbeats timed out.
- On the advice to leave, the client restarted the handshake of a standby that it had just begun.

**Fix.** Only a late node of another region, or a pause, withholds that advice (`Monitor.IsShortageConfirmed`). An isolated owner keeps its standby, or names
the nearest acceptor of another region. A client replaces only a standby that is a second old.

**Tests.** `TestPublishersThatReturnToAnIsolatedNodeMoveToAStandby`: 2.0 to 2.6 s before, 1.4 after. `TestStalledOwnerRestartsNoHandshakeOfANewStandby`.

**Cost.** None measured. If all nodes are cut off from each other, owners give that advice, and clients stay because their standbys are stalled too.
