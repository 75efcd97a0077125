# K1645: an SRT reader or target on a slow link got damaged pictures

**Found by** a tester (a model): 178 of 188 pictures on a link with two thirds of the bitrate, and no skip.

**Cause.** libsrt acknowledges the packets that it gives up, so the sender never blocked. `baton forward` used gosrt's sender, which drops late packets itself.

**Fix.** Both use [one sender with a congestion window](../srt-congestion.md), which has the numbers and the cost. [K1920](k1920-srt-on-a-short-queue.md) remains.

**Tests.** `TestSlowLinkIsFilledAndLosesNoPacket`, `TestLossOrDelayWithoutCongestionCausesNoSkip`, `TestSenderFollowsTheCapacityOfItsLink`, `TestTargetDeliversEveryFrameAlthoughPacketsAreLost`.
