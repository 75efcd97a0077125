# K1461: a publisher without input took a reporter off the air

**Found by** a tester (a model). A second agent with no encoder, or an empty pipe, replaced the live publisher, ended the stream and exited with 0.

**Cause.** A Publisher started its session when it was created.

**Fix.** The `Hello` that takes the stream waits for a byte. The first `Hello`, which stores nothing, is still sent at once, so a wrong token or certificate shows before the broadcast.
A run that has delivered a recovered backlog still takes the stream within 10 s, so that it can end it.

**Tests.** `TestPublisherWithoutAByteReplacesNobodyAndEndsNothing`, `TestPublisherWithoutInputLeavesTheBroadcastLive`. The subtest "no encoder" of `TestIdlePublisherStaysConnected` asserted the bug, and now requires
that no stream exists. Three tests that used an idle publisher in their setup write a byte first. The setup of the tester's `agent_survives_dead_spool.py` waits for the listener instead of the stream.

**Cost.** A first byte that comes after that check waits for a new connection and the takeover.
