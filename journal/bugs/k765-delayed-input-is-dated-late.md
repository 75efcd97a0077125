# K765: input that a stall had delayed was dated late

**Found by** an independent tester (a model). After a stall of 9 s between an encoder and its agent, the following video was dated 9 s late.

**Cause.** The agent listed when it had written its first unacked chunk. At the takeover that followed, the node took that late time for a lost anchor.

**Fix.** The client lists the time that the chunk's timestamp implies, once the input has caught up. An owner that ends its own
[suspension](k35-dead-encoder-behind-an-agent.md) has lost no anchor, and does not look for one.

**Tests.** `TestFirstUnackedChunkIsDatedWithoutTheDelayOfItsInput`, `TestDelayedInputOfAnIdlePublisherKeepsItsTimes`. **Cost.** None.
