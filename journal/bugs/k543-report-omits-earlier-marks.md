# K543: a report could erase a write time on a node of the second release

**Found by** an independent tester (a model), in the code of [K422](k422-unlisted-discontinuities.md). Three runs on one uplink did not show it.

**Cause.** The report before a discontinuity omitted the earlier ones, and 39bfb1f keeps only the latest list.
It would date an earlier discontinuity that is still on a slower connection by its arrival.

**Fix.** That report starts at the acked offset if the discontinuity is among the next 7, which is all that the client of 39bfb1f lists.

**Test.** `TestReportBeforeAMarkAlsoListsTheEarlierUnackedOnes`. **Cost:** up to 6 more entries per report.
