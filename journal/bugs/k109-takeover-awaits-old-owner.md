# K109: a takeover waited for the old owner

**Found by** an independent tester (a model): 3.5 s if it had just died, and over 30 s on a bad link.

**Cause.** The first recovery quorum fixed the end of the log, and only the old owner had that tail.

**Fix.** After 0.4 s without a page, the recovery ignores that reply if the others are an authoritative quorum. That equals a lost reply, which the model
already covers. Counting the slow replica as a second copy would save two round trips, but changes S4.

**Test.** `TestTakeoverDoesNotAwaitTheUnackedTailOfTheOldOwner` and `TestTakeoverAwaitsATailThatOnlyAWipedReplicaCouldDeny`. **Cost.** The encoder sends those unacked bytes again. If it is gone too, they are lost, as with a dead owner.
