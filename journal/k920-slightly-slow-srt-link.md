# K920: a slightly slow SRT link is taken for a slow clock (partly fixed)

**Found by** an independent tester (a model), as another instance of [K803](k803-sealed-segment-keeps-a-delay.md). With 96% of the bitrate,
dates were 4.8 s late after 110 s through an agent, and 3.2 s directly. 39bfb1f dated both correctly.

**Cause.** A delay of the packets that grew by under 5% counted as an error of the caller's packet clock.

**Fix.** That allowance is 2%, the error that `TestTransitDelayShowsABacklogUntilItHasCleared` requires. An outdated delay therefore decays more slowly,
so a silence may now reduce it. Using the growth of the round trip was tried first and changed nothing, probably because the backlog is in the caller.

**Tests.** `TestDelayThatGrowsByFourPercentIsABacklog`, `TestBacklogCanEndDuringASilence`.

**Cost.** A caller whose packet clock is 2 to 5% slow gets no correction. Slow media timestamps are corrected as before.

**Still open.** A link with 98 to 100% of the bitrate, whose delay grows like that of a slow packet clock. A lower allowance would narrow that range, and widen the cost.
`TestKnownIssueDelayThatGrowsByTwoPercentIsNoBacklog` shows it.
