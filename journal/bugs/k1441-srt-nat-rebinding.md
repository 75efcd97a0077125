# K1441: a new NAT port ended a direct SRT connection (fixed)

**Found by** a tester (a model). A carrier's NAT changed the UDP port of an encoder in mid-stream. The node ignored the new port, the connection timed out, and the rest of the video was lost.

**Cause.** The listener found a connection by its caller's address, port and socket ID.

**Fix.** A publisher's connection follows a data packet from another port of the same host. A carrier's host is shared, so that packet needs the connection's socket ID, which has 30 unpredictable bits,
and a sequence number within the flow window, and the current port must have been silent for 200 ms. The port of the handshake always takes the connection back. The caller retransmits the packets of those 200 ms.

**Limits.** A new IP address is not followed, since replies could then be directed at a third party, and neither is a reader, whose video would go to the new port.
SRT authenticates no packet, so a party that reads the traffic could already inject some with a forged source.

**Tests.** `TestConnectionFollowsANewPortOfItsCaller`, with libsrt, `TestOtherPortNeedsCurrentDataAndASilentCaller` and `TestOnlyAPublisherGetsPacketsFromAnotherPortOfItsHost`.
**Cost:** one comparison per packet, and a second lookup for a packet without a connection.
