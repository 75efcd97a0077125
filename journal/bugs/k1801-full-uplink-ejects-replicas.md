# K1801: a node with a full uplink rolled away from healthy replicas

**Found by** `TestThirdCopiesTrailOnASlowUplinkAndCatchUpWithoutRepair`, after an unrelated change had reordered its events. A roll left 93 MB of third copies to repair.

**Cause.** Third copies that trailed behind the node's own uplink counted as the lag of their link, so one noisy link was an outlier. And the queue of a failed
[trial](k1270-third-copies-behind-a-standing-queue.md) made a required link late, whose receiver then ejected itself on this one vote.

**Fix.** The lag of third copies is no evidence while most of them trail and the uplink has had a queue within 4 s. No link is judged late within a second of a failed trial.
Ignoring that lag after any queue of the uplink delayed the rolls away from links that were really slow.

**Test.** The same test now requires that nothing rolls. With the second rule alone, 6 of 7 seeds had 9 to 92 rolls. With both, one seed still has 7.
