# K1210: a stream with slow timestamps leaves a healthy node

**Found by** new simulator seeds: 6 of 21,000 failed with "left the healthy node". Each stream that moved had timestamps at half of the
real speed. Its lateness grows without limit, so it is the first to move once its node is an outlier for any reason.

**Fixed: votes of nodes that receive nothing.** In an inbound partition all links of the affected nodes are late. Their verdicts made the node
with their second copies an outlier, in 13 of 400 runs. A sender now reports a late link only while some link acknowledges, and none of the 400 fails
(`TestNodeThatReceivesNothingMakesNoOtherNodeAnOutlier`).

**Open.** With a slow disk on another node, 2 of 300 runs still move such a stream. The inferred cause: a delay of 60 ms ends "on time", and the
stream's lateness then makes its node late. Timestamps alone cannot tell a slow encoder from a queue in front of the node.
Omitting the wait for a record from the commit lag fixed one of the two, and was not kept.

In seed 387 of the inbound partition, one of 600, a node is an outlier while its commits are on time and its sessions fall behind at half of the real speed. That is this case too, and so is simulator seed 4368, which passes
once its timestamps run at the real speed.
