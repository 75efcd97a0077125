# K139: a member that missed a move could not vote

**Found by** an independent tester (a model). A node was cut off during a drain, and returned after another site had failed. 10 of 20 streams were blocked.

**Cause.** It entered the new group as if its disk were empty, and L5 awaited the dead site.

**Fix.** A boot that is caught up in an earlier group of the shard has voted in no later one: a majority of the earlier group would
have retired, and sent it the later map during its catch-up. It joins under W3, and copies the state from one member that has the
handover marker. Starting no move with a silent member was rejected, because no change could then finish while a site is down.

**Limit.** A node that was *stopped* throughout the move still needs L5. Trusting its stored catch-up was tried and withdrawn: if
its witness missed a boot that voted in the new group, nothing would show that, since the old group's incarnations are deleted.

**Tests.** `TestMemberThatMissedAMoveReplacesAFailedSite`, `TestMarkerIsInheritedOnlyFromAMemberThatHasIt`. **Cost:** none.

`TestKnownIssueMemberThatWasStoppedDuringAMoveAwaitsAFailedSite` shows what remains.
