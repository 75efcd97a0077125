# K330: SRT never recovered from a short outage on a slow link

**Found by** an independent tester (a model), in the fix of K9.

**Symptom.** A 1.15 Mbps stream on a 1.35 Mbps link with a 0.3 s queue had an outage of 1 s. The delay rose to 10 s and stayed there.
In a minute ffmpeg resent 74,536 packets, and 346 of 1,800 frames were lost. 39bfb1f lost 19. GStreamer behaved alike.

**Cause.** libsrt has no congestion control, and resends every reported packet. A wait of 10 s let the missing packets accumulate,
and their retransmissions displaced new ones.

**Fix.** While more than 8 packets are missing, the timeout is the latency, as in 39bfb1f. The same run loses 28 frames, and recovers.
Pacing the loss reports might recover more, and was not tried.

**Test.** `TestManyMissingPacketsTimeOutAfterTheLatency`.

**Cost.** Long bursts that the 10 s wait recovered on faster links are lost again, about as in 39bfb1f. On a link that is always slower
than the stream, two runs lost 499 and 498 of 750 frames, against 403 and 436 with 39bfb1f.
