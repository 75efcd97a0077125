# K1466: a gateway's JSON error stopped a publisher for good

**Found by** a tester (a model): `503 {"code": "SERVICE_UNAVAILABLE"}` for 2 s ended `baton publish`.

**Cause.** Any JSON body with a `code` counted as a node's error, and the absent `retryable` as false.

**Fix.** Only a body with both fields is a node's. Any other is a failure of the network, and is retried. **Test.** `TestErrorOfAGatewayIsNoRefusalOfANode`. **Cost:** none.
