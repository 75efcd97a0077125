# K1022: a stalled SRT link that drained slowly was taken for a sleep

**Found by** an independent tester (a model). A link with 104% of the bitrate stalled for 4.5 s and kept its queue. The following video was dated 3 to 6 s late. 39bfb1f dated it correctly.

**Cause.** A silence adds nothing to the [transit delay](k920-slightly-slow-srt-link.md), since the caller's clock may have stopped. The link thus counted as idle while 4.5 s were queued.

**Fix.** Replies to acknowledgements wait in the same queue. The link also has a backlog while data arrives 1.5 s or more after the last answered acknowledgement was sent.
Counting every silence was rejected: a short sleep would disable corrections for hours. Waiting for the packets to gain time is too slow at 4%.

One run in about 20 still failed through an agent, and 3 of 4 if the nodes were paused when the link resumed. The publisher had listed the stall as a pause, in a `Hello`
or once its chunk was unacked for 1 s. An agent now omits a pause of up to 10 s for its first 2 s, and withdraws it if the link turns out to be saturated by then.

Half of those runs failed even then. A trace showed that the round trip fell to 0.8 s, the size of the caller's socket buffer: the rest of the backlog was in libsrt's send buffer,
which replies bypass. A silence now adds to the transit delay if the first reply after it has waited too.

**Tests.** `TestStallLeavesABacklogThatLaterAckRepliesBypass`, `TestAckRepliesTellAStalledLinkFromAStoppedClock`, `TestStallOfASaturatedInputLinkIsNoPause`.

**Cost.** No date moves forward on a link whose round trip exceeds 1.5 s. A caller whose clock stops for under 10 s while its acknowledgements are kept, as in a paused virtual machine, counts as backlogged, and is dated that much early. An agent's sleep of up to 10 s that a reconnect or a saturated link follows at once is corrected by the node alone.
