# K881: steps back hid a catch-up, and were revoked for a fast clock

**Found by** an independent tester (a model). After a steady delay, a pipe caught up at 1.15 times real time, and its recording stayed 3.4 s late.
Conversely, 9 of 2,000 runs of `TestDatesSurviveRandomFaults` dated minutes of a fast clock's video up to 6 s early.

**Cause.** T4 did not ask why steps back had occurred. They removed a slow catch-up's lead before it counted, and any later revocation applied a fast clock's steps to earlier chunks.

**Fix.** Steps apply to earlier chunks exactly if the dates have moved back by over 5% of the time since the first step. Making each slow step final was tried first:
7 more runs failed, by up to 37 s, since a catch-up can start slowly. All 2,000 pass now.

**Tests.** `TestSlowCatchUpAfterASteadyDelayShiftsNoDate`, `TestCatchUpKeepsTheCorrectionsOfAFastClock`. **Cost.** A catch-up that averages under 5% counts as a fast clock.
Listed dates now move during such a slow catch-up too, so [K880](k880-catch-up-skips-a-segment.md) applies to it. Wrong stored dates were judged worse.
