# K2060: the SRT sender skipped most pictures on a path with jitter

**Found by** a tester (a model), before any release had it: 530 of 653 pictures were skipped on a lossless, unlimited path with 0 to 30 ms of jitter. Reordering and 1% of unrepairable loss did the same.

**Cause.** The congestion window took any delay above the least for its own queue, and any late repair for an overflow. Shrinking changed neither, so it kept shrinking.

**Fix.** The sender [estimates the path's own jitter and loss](../srt-congestion.md#the-paths-own-jitter-and-loss), and shrinks only for what exceeds them. libsrt gets as many pictures as from 0.4 on seven paths with jitter, loss or stalls.

**Test.** `TestJitterReorderingAndUnrepairableLossCauseNoSkip`. **Cost:** [K1920](k1920-srt-on-a-short-queue.md) loses more packets.
