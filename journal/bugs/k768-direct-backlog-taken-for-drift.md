# K768: a direct encoder's backlog was taken for a slow clock

**Found by** an independent tester (a model), as a regression of [K36](k36-drift.md). An uplink had 75% of the bitrate for 45 s, and the video was dated 7 s late for minutes.

**Cause.** A direct encoder was assumed to drop frames in place of keeping a backlog, so a lag that grew by up to 50% counted as drift.

**Fix.** The owner samples whether an RTMP connection waits between two messages. If under 20% of a window's samples do, the link is busy, and no date moves
forward. SRT and RTMPS show no such state, so their lag may grow by only 5%. That limit alone was rejected for RTMP: it misjudges both a steady backlog and a slow encoder.

**Test.** `TestLagOfADirectEncoderIsCorrectedUnlessItMayBeABacklog`.

**Cost.** A direct SRT or RTMPS encoder that is over 5% slow was not corrected until [K882](k882-slow-direct-clock-was-not-corrected.md).

[K800](k800-corrections-were-irrevocable.md) covers their steady backlog, and a slow link between an encoder and its agent.
