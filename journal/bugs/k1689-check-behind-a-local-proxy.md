# K1689: the check failed with a TCP load balancer on the same machine

**Found by** a tester (a model).

**Cause.** It connected from loopback without a PROXY header.

**Fix.** It tries the port with and without TLS and the header. Choosing by `baton.yaml` would fail between a distribution of those settings and their restart.

**Test.** `TestUpgradeFromRelease4RollsBackAndStopsAtADeadHost` has that setting. **Cost:** none.
