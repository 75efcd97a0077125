# K611: stopping an idle agent sent `broadcast.resumed`

**Found by** an independent tester (a model). Ctrl-C on an agent that had had no input for 6 s gave `resumed` and then `ended`, at the same offset.

**Cause.** After the first fix of [K35](k35-dead-encoder-behind-an-agent.md), that agent had to reconnect to end its session.

**Fix.** It stays connected. Neither its `End` nor its reconnect opens a segment, so neither resumes the broadcast or restarts its timeout.

**Tests.** `TestIdleEncoderEndsAndReconnectsWithoutAResumption`, `TestBroadcastOfAnIdleEncoderTimesOutDespiteReconnects`.

**Cost.** `Hello` has the optional field `idle`.
