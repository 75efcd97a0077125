# K160: the heartbeats of one stream made a node refuse sessions

**Found by** an independent tester (a model). Four connections that sent `Heartbeat` without a pause used all CPU time, and
other streams got `overloaded`.

**Cause.** Only chunks were charged to the rate limit, and only per session.

**Fix.** Every frame is charged to a limiter that the stream's sockets on the node share.

**Test.** `TestSocketsOfAStreamShareItsFrameRate`. **Cost:** one limiter call per frame. Pieces count as frames.
