# K98: a stopping node failed playlists with 500

**Found by** an independent tester (a model): all 8 polling viewers got `internal`, which a load balancer does not retry.

**Cause.** Package hls returned `ctx.Err()`, and so dropped the cause `draining`.

**Fix.** Playlists and segments return `context.Cause`.

**Test.** `TestCanceledRequestHasTheCauseOfItsContext`. **Cost:** none.
