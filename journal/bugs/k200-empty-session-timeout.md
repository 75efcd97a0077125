# K200: the timeout of an empty session made an ended broadcast incomplete

**Found by** an independent tester (a model), as a regression of the fix of K34: `baton read --follow` exited with 1 until the next publisher.

**Cause.** Followers tested the timeout flag of the record, which belongs to the latest session, not to their broadcast.

**Fix.** If that session has no bytes, the flag of the broadcast decides. A reader that waited for the empty session still gets `incomplete`.

**Test.** `TestTimeoutOfAnEmptySessionLeavesTheLastBroadcastComplete`. **Cost:** none.
