# K1653: a node's pause counted as the encoder's silence

**Found by** a tester (a model). After all nodes were paused for 13 s, an encoder that had kept sending got `timeout`.

**Cause.** An expired deadline fails a read before it looks for input.

**Fix.** The last 0.5 s of the timeout start when the rest has expired, as in the RTMP server. The total is unchanged.

**Test.** `TestPauseOfTheNodeIsNoTimeoutOfTheEncoder`. **Cost.** None. A pause between the upgrade and the `Hello` still closes that connection, which has no session yet.
