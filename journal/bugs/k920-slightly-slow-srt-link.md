# K920: a slightly slow SRT link was taken for a slow clock

**Found by** an independent tester (a model), as another instance of [K803](k803-sealed-segment-keeps-a-delay.md). With 96% of the bitrate,
dates were 4.8 s late after 110 s through an agent, and 3.2 s directly. 39bfb1f dated both correctly.

**Cause.** A delay of the packets that grew by under 5% counted as an error of the caller's packet clock.

**Fix.** That allowance is 0.1%. It was first lowered to 2%, which `TestTransitDelayShowsABacklogUntilItHasCleared` required, and which left links with 98 to 100%.
That requirement confused the packet clock, which is the caller's system clock, with the camera's. libsrt's receiver follows a drift of only 5 ms in 1,000 acks
(`TSBPD_DRIFT_MAX_VALUE`, `TSBPD_DRIFT_MAX_SAMPLES`), or 0.05%. The test now has a clock that is 0.1% slow, and loses the same 20 s.
An outdated delay decays more slowly, so a silence may reduce it. Using the growth of the round trip was tried first and changed nothing, probably because the backlog is in the caller.

**Tests.** `TestSlowlyGrowingDelayIsABacklogBeforeItReachesTwoSeconds`, `TestDelayThatGrowsByFourPercentIsABacklog`, `TestBacklogCanEndDuringASilence`.

**Cost.** A caller whose packet clock is over 0.1% slow gets no forward correction. Slow media timestamps are corrected as before.

**Limit.** A link that stays between 99.8 and 100% of the bitrate for over 16 minutes looks like the error of a real clock. It is an instance of [K803](k803-sealed-segment-keeps-a-delay.md).
