# K15: one bad path, or an error at the start, stopped a publisher

**Found by:** a review of the project (by a model).

**Symptom:** Absent modems or an untrusted certificate at the start ended a live publisher. A captive portal, a path
that drops large packets, a dead modem's DNS or an IPv6-only link stopped a bond. A round trip of 1.8 s never connected.

**Cause:** The first TCP handshake chose the path, before anything was verified. Joins all dialed the address of the
`Hello`, names were resolved only over the system's route, and a round ended after 5 s.

**Fix:** If TLS fails or stalls on the path that connected first, the other paths compete. A path whose TLS handshake
stalls uses segments of 1,220 bytes for 10 minutes. A path that cannot join at the address alternates with the node's
name. Each bound interface also resolves by itself, and the answers are merged. A slow TCP handshake extends its round.
`IsLive` retries absent interfaces and certificate errors.

**Other options:** Small segments always would cost every stream. Taking the first DNS answer lets a portal's answer
win.

**Tests:** client/path_test.go, `TestStalledHandshakeMakesSegmentsSmall`,
`TestLivePublisherWaitsForATrustedCertificate`.

**Cost:** A slow node gets up to one TLS handshake per path from a bond. A handshake of over 1 s also makes segments
small where no packet was lost, which is 19% more packets. A wrong `--ca-file` no
longer ends a publisher of a pipe.

## An MTU below 1,280

A handshake that stalls with small segments, and is retransmitted twice, selects segments of 536 bytes. A slow node's kernel acks the handshake, so it
causes no such step, and a later success with larger segments undoes it. `TestOnlyLostSmallSegmentsSelectTheLeastSize` shows both causes.

| An only link that discards packets above 576, 1,000 or 1,100 bytes | Delay of the first frame |
|---|---|
| Before | No frame in 20 s |
| With the step | 23.0 to 23.8 s |
| If the two failed rounds also do not count as an overload of the nodes | 10.6 to 10.7 s |

**Cost:** Such a path has 2.7 times the packets. A connection that opens over 10 minutes after the last stall repeats both steps.

**Still open:** a path that discards such packets only from the node to the client. Nothing is retransmitted by the client then, as with a paused node.
