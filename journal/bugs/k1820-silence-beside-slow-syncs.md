# K1820: slow syncs in one site delayed the roll around a failed route

**Found by** a tester (a model), as a regression from 0.3: acks of 1.5 to 1.7 s.

**Cause.** A third copy trails when its disk turns slow, so only a roll replaces the second. `Monitor.detectSilence` needed the silent link to be three
times as slow as the others, of which the slow disk was the only one, and no general shortage, which slow disks can cause. The roll then waited for a timeout.
On real processes, the roll also chose another node of the silent region whenever the only other candidates were new: placement ranked both as not warm.
And in a general shortage that roll needed the retry budget, which only commits refill.

**Fix.** A node is also silent if it alone owes a pong (`Monitor.isSilentAlone`). Pongs wait for no disk. A new candidate ranks before a silent region.
While commits wait and pongs show no queue, a roll away from a silent node needs no budget.

**Tests.** `TestSlowSyncsDoNotDelayTheRollAroundAFailedRoute`: 1.15 to 2.12 s before, 0.72 to 0.85 after. `TestPlacementPrefersANewCandidateToTheRegionOfASilentOne`.
`TestRollAroundAFailedRouteNeedsNoRetryBudget`: 1.24 s without the last change, 0.71 with it.

**Cost.** While a link is silent and its node owes a pong, each neighbor gets a ping every 90 ms.
