# K330: SRT never recovered from a short outage on a slow link

**Found by** an independent tester (a model), in the fix of K9.

**Symptom.** A 1.15 Mbps stream on a 1.35 Mbps link with a 0.3 s queue had an outage of 1 s. The delay rose to 10 s and stayed there.
In a minute ffmpeg resent 74,536 packets, and 346 of 1,800 frames were lost. 39bfb1f lost 19. GStreamer behaved alike.

**Cause.** libsrt has no congestion control, and resends every reported packet. Baton reported all gaps once per estimated round trip, often
while their packets were still queued. The duplicates displaced new packets. A first fix returned to the short timeout while over 8 packets
were missing, and still lost more than 39bfb1f.

**Fix.**

1. A packet is requested again only after the reply to a later acknowledgement, which passes the same queue. A tick requests at most 1.5 times
   the packets that it received, three quarters of them from the oldest gaps.
2. When a gap expires, so do all that are older than the latency. Otherwise a link below the bitrate loses a part of most frames.
3. Nothing is requested within a round trip of that expiry.

Frames that ffmpeg lost, in single runs; the queue holds 0.3 s unless stated:

| Link | Frames | 39bfb1f | First fix | Step 1 | Steps 1, 2 | All |
|---|---|---|---|---|---|---|
| 1.35 Mbps, outage of 1 s | 1,800 | 20 | 27 | 0 | 0 | 0 |
| 1.5 Mbps, outage of 6 s | 1,800 | 161 | 182 | 0 | 0 | 0 |
| 25% loss, round trip of 300 ms | 750 | 44 | 74 | 0 | 0 | 0 |
| 40% loss, round trip of 200 ms | 3,600 | 534 | | 0 | 0 | 0 |
| 1.05 Mbps | 3,600 | 1,530 | | 12 | 12 | 17 |
| 0.9 Mbps | 3,600 | 1,980 | | 2,099 | 631 | 610 |
| 0.9 Mbps, queue of 3 s | 3,600 | 1,359 | | 1,998 | 1,384 | 739 |
| 0.6 Mbps, queue of 3 s | 3,600 | 2,427 | | 3,162 | 2,735 | 2,314 |

A factor of 0.5 instead of 1.5 lost 957 frames at 40% loss.

**Tests.** `TestNearlyFullLinkRecoversAnOutageWithoutDuplicates`, `TestDiscardedPacketsDoNotStarveLaterRequests`,
`TestLinkBelowTheBitrateKeepsMostOfTheFramesThatItCanCarry`.

**Cost.** On a link below the bitrate the stream is up to 10 s late, not 1.5 s. gosrt discards packets, and still gets every gap reported.
