# K1057: after a restart of the only two running sites, a node trusted its wrong clock (partly fixed)

**Found by** an independent tester (a model). With one of three sites down, the other two restarted together, and one clock was 30 minutes behind.
That node accepted an expired admin token, and dated broadcasts 30 minutes early.

**Cause.** Two clocks that differ do not show which is wrong ([K151](k151-wrong-clock-at-start.md)), so each node used its own.

**Fix, for access tokens.** Until a third clock or a peer's earlier estimate decides, the node with the earlier clock refuses, with `no_quorum`, every token that has
expired by the later one. Taking the later clock as the time was rejected: if that is the wrong one, both nodes would misdate video.

**Tests.** `TestTwoClocksThatDifferAreUncertainUntilAThirdReturns`, `TestTokenThatMayHaveExpiredIsRefused`.

**Cost.** If the later clock is the wrong one, the correct node refuses those tokens too, until that clock is set. Stream keys are not affected.

**Open.** Dates and the expiry of segment URLs follow the node's own clock then. An offset in the restart witness would cover a restart, but not a reboot, at which
clocks usually go wrong; that was not built. `TestKnownIssueWrongClockDatesChunksAfterARestartOfTwoSites`.
