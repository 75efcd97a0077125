# K1070: a subscription restored a lost record

**Found by** an independent tester (a model), who reviewed the fix of [K1051](k1051-running-node-keeps-a-lost-broadcast.md). A stream was live and had followers
when its record was lost. After the "Lost records" runbook, the followers' node and its sources answered 200 for that stream, and then served its bytes as those of the next broadcast.

**Cause.** A subscription carries its sender's record, and the receiver applied it. The follower of a replaced state still subscribes for some seconds, so
it gave the lost record to the new states. A push of the lost segment could enter their cache too.

**Fix.** A state ignores a subscription's record whose epoch is below its minimum epoch, and a push of such an epoch unless its own record has that segment open.

**Tests.** `TestSubscriptionDoesNotRestoreALostRecord`, `TestPushOfALostSegmentIsNotReadAsTheNextBroadcast`.

**Cost.** For a stream whose epoch predates an accepted loss, a relay must read the record itself. Until then its site's nodes subscribe to a replica.
