# K1544: clocks that were ahead in most sites pruned revocations and discarded events

**Found by** a model, by reading the other users of the calendar after [K1540](k1540-fast-clocks-delete-recordings.md), and confirmed in the simulator.
A revocation during such an error removed the entries of unexpired tokens, which worked again once the clocks were corrected. An event whose delivery failed was discarded at once.

**Cause.** Both compared a calendar time with the median of the wall clocks.

**Fix.** Each node also reports a steady time, which follows its monotonic clock, and a forward step of its wall clock only after 72 to 144 hours. Both deletions use the median of those.
The uptime counter of K1540 was rejected: these deadlines are calendar times, which the counter falls behind for good, and it runs only with `max_age`.

**Tests.** `TestStepOfAllClocksPrunesNothing`, `TestNoStepOfWallClocksExpiresAnEvent`, `TestSteadyClockFollowsAForwardStepOnlyAfterItsProbation`. The second replaces a test which asserted that a
step of all clocks expires an event. `TestFullListAcceptsTokensAfterRotationOrExpiry` now advances the monotonic clocks too.

**Cost.** After clocks that were behind in most sites are corrected, both deletions are late by that error for up to six days.

**Still open.** The steady time is not stored, so it is wrong if nodes in most sites start while their clocks are ahead (`TestKnownIssueClusterThatStartsWithFastClocksPrunesNothing`).
