# K1022: a stalled SRT link that drained slowly was taken for a sleep

**Found by** an independent tester (a model). A link with 104% of the bitrate stalled for 4.5 s and kept its queue. The following video was dated 3 to 6 s late. 39bfb1f dated it correctly.

**Cause.** A silence adds nothing to the [transit delay](k920-slightly-slow-srt-link.md), since the caller's clock may have stopped. The link thus counted as idle while 4.5 s were queued.

**Fix.** Replies to acknowledgements wait in the same queue. The link also has a backlog while data arrives 1.5 s or more after the last answered acknowledgement was sent.
Counting every silence was rejected: a short sleep would disable corrections for hours. Waiting for the packets to gain time is too slow at 4%.

**Test.** `TestAckRepliesTellAStalledLinkFromAStoppedClock`. **Cost.** No date moves forward on a link whose round trip exceeds 1.5 s.
