# K1210: a stream with slow timestamps leaves a healthy node

**Found by** new simulator seeds: 6 of 21,000 failed with "left the healthy node". Each stream that moved had timestamps at half of the
real speed. Its lateness grows without limit, so it is the first to move once its node is an outlier for any reason.

**Fixed: votes of nodes that receive nothing.** In an inbound partition all links of the affected nodes are late. Their verdicts made the node
with their second copies an outlier, in 13 of 400 runs. A sender now reports a late link only while some link acknowledges, and none of the 400 fails
(`TestNodeThatReceivesNothingMakesNoOtherNodeAnOutlier`).

With a slow disk on another node, 3 of 400 runs still moved such a stream. A delay of 60 ms ends "on time", and the
stream's lateness then makes its node late. Timestamps alone cannot tell a slow encoder from a queue in front of the node.
Omitting the wait for a record from the commit lag fixed one of the two, and was not kept.

**Fixed: timestamps that fall behind on a node that is on time.** A node that makes a session 700 ms late is not on time. On one that is, the encoder's clock or link is the cause. Such a session now counts like one
without timestamps, by the age of its unacked chunks and of its last ack, until its timestamps have caught up. None of the 400 runs fails, and simulator seed 4368 passes.

**Tests:** `TestSlowTimestampsMoveNoStreamOffAHealthyNode` and `TestSlowTimestampsAreNotTheLatenessOfANodeThatIsOnTime`.

**Cost:** if that node then turns slow, the chunks that wait in front of it do not count for that session.
