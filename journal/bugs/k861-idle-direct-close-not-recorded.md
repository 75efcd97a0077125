# K861: an end waited 20 s for an idle direct encoder that had left

**Found by** a tester of [K35](k35-dead-encoder-behind-an-agent.md)'s fix (a model). An RTMP encoder was silent for 8 s and closed, and its node was then killed.
The status still said `idle`, and an end took 21.4 s, against 0.3 s at ac7d09a.

**Cause.** A suspended owner closed without a record, so other nodes assumed that it might hold input.

**Fix.** It corrects the connection's end reason, with the conditional takeover that other corrections use, and an end does not wait for a `closed` one. A WebSocket's is left as `idle`:
nothing waits for it, and the takeover would compete with its reconnect.

**Test.** `TestCloseOfAnIdleDirectEncoderIsRecordedAndStartsTheTimeout`, `TestEndAwaitsNoNodeWhoseSessionHasClosed`.

**Cost.** One epoch. The correction is omitted if the stream has a later record, as after a trim. After another reason, such as `timeout`, an end still waits for a dead node.
