# K223: librtmp could not publish over RTMPS

**Found by** an independent tester (a model). GStreamer's `rtmpsink`, which uses librtmp with GnuTLS, closed its connection
in the RTMP handshake. It published through a TLS 1.3 proxy only if that sent no session ticket.

**Cause.** The node sent a ticket after the TLS handshake, which that library does not tolerate.

**Fix.** The RTMPS listener sends no tickets. The HTTPS listeners still do. Limiting RTMPS to TLS 1.2 was rejected, because
it would weaken every encoder's connection.

**Test.** `TestRTMPSListenerSendsNoSessionTicket`. **Cost:** each RTMPS reconnect is a full TLS handshake.
