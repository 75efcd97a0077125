# K1430: the copy check of `declare-lost` cleared the damage of a 0.4 node

**Found by** a tester (a model), on real processes during an upgrade. A node of 0.4 had a corrupt chunk in an open segment. `declare-lost` of the other holder passed without the
waiver `damaged`, and a read returned 640,000 of 720,000 acked bytes. No release has the bug.

**Cause.** 0.4 takes a check for a repair copy. That of an open segment ends at offset 0, so it succeeds at once, and the node forgets the damage.

**Fix.** A holder whose heartbeat names 0.4 gets no check of an open segment, and its copy counts as `unread`. The result of a check also ends with the holder's boot.

**Test.** `TestOpenSegmentOnRelease4CountsAsUnread`. **Cost:** none, since an upgrade needed the waiver `unread` already.
