# K64: an RTMP acknowledgement reset a closed encoder's socket

**Found by** an independent tester (a model). GStreamer closed with unsent bytes in its socket, and 120 of 210 frames were
stored. Both programs exited with 0.

**Cause.** GStreamer adopts the server's peer bandwidth as the window after which it wants an acknowledgement. A byte that
reaches a closed socket resets it, which discards what it has not sent.

**Fix.** The server announces the largest peer bandwidth, so an acknowledgement is due once per 2 GiB. An encoder that sets a
window of its own still gets its acknowledgements, since the protocol lets it wait for them.

**Test.** `TestEncoderThatAdoptsThePeerBandwidthGetsNoAcknowledgement`. **Cost:** none.
