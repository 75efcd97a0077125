# K1464: live first stopped the stream on long or changing routes

**Found by** a tester (a model). At a round trip of 250 ms, nothing was committed after an outage of 10 s. A rise from 50 to 320 ms did the same, and a spool crossed a route of 750 ms at 0.55 of 10 Mbit/s.

| Cause | Fix |
|---|---|
| The first receipt covered early data that the previous attempt had delivered, and gave a delay of 2 ms | Chunks from before `Resume` are no samples |
| The least delay never rose, and the transport's round trip, which bounds it, can be as old | It expires after 8 s without a chunk near it. The backlog then pauses until the delay stops falling. |
| The rate meter restarted at every gap of 600 ms, and the window grew by 150 ms per round trip | The gap is at least two base delays, and a window without a queue grows by half |
| A live log that kept failing took the uplink for 1.5 of every 3.5 s | The retry delay doubles, up to 1 min |
| The agent's warning used the age of the backlog | It uses the delay of live readers |

A minimum over recent samples was rejected without a trial: the window keeps a queue of 150 ms, which each expiry would add to the base. Only draining that queue tells it from a longer route.

**Tests.** In virtual time, at 20 to 750 ms and three rates: `TestBacklogClearsAfterATakeoverOnAnyRoute`, `TestBacklogClearsAfterAStepOfTheRoundTrip` and `TestBacklogWithoutNewInputFillsAnyRoute`, of whose 126 cases 29 failed before.
`TestBlockedLiveLogLeavesTheUplinkToTheStream`, `TestBacklogBehindLiveReadersIsNoWarning`.

**Cost.** By calculation, the spare rate is unused for a round trip plus up to 0.3 s of every 8 s. A longer route holds the backlog for up to 8 s.
