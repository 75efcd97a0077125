# K1561: metrics and node names were public

**Found by** a tester (a model). `/metrics`, and the reasons of `/readyz`, which name nodes, needed no token on the client port.

**Fix.** Both need read on `*` there, and none on `metrics.listen`. An exemption for loopback was rejected: a proxy on the node's machine gives that address to every client, and need not add a header.
The check uses the node's own clock and revocations, and ignores the connection limit, so monitoring works in an outage.

**Tests.** `api.TestMetricsNeedATokenEvenFromLoopbackButNoQuorum`, `e2e.TestIsolatedNodeShowsItsStateOnlyToTokensThatItCanTrust`. **Cost.** Prometheus needs a token or the private listener.
