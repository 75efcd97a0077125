# K1920: SRT on a slow link with a short queue still loses some packets

**Open. Found by** a developer (a model), while [fixing K1645](../srt-congestion.md).

**How it shows.** The link is below the bitrate, and its queue holds a round trip or less. With a latency of four round trips the receiver gives up about 15 to 50 packets a minute, and each damages the rest
of its GOP. A sudden drop of the capacity does so once.

**Cause.** Such a queue shows no delay before it overflows, so the sender finds the capacity only by losing packets, and a retransmission can meet the same full queue. A window that shrinks at every loss
would starve links with random loss.

**Test.** `TestKnownIssueSlowLinkWithAShortQueueLosesNoPacket`.
