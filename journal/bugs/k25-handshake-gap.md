# K25: a striped link stopped behind one pending handshake

**Found by** an independent tester (a model). A peer link delivered nothing while one additional connection waited for its
peer's handshake budget.

**Cause.** The dialer gave frames to a connection as soon as its own side of the handshake was done. The receiver orders
frames across connections, so all later ones waited for those.

**Fix.** An additional connection carries frames only after the peer's hello has arrived.

**Test.** `TestAdditionalConnectionCarriesNothingBeforeThePeersHello`. **Cost:** an additional connection is usable one round
trip later.
