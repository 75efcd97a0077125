# K541: a stall after the first `Resume` dated an offline start late

**Found by** an independent tester (a model), as a regression of [K420](k420-report-in-transit.md): a stall of 3.5 s made the dates 3.6 s late.

**Cause.** A report now precedes the first chunk, and replaced the `Hello`'s write time. The delay of a first report cannot be measured.

**Fix.** The `Hello`'s time is an upper bound. Keeping the least of all times was rejected, since a report's delay can be overestimated.

**Test.** `TestDelayedFirstReportKeepsTheWriteTimeOfTheHello`. **Cost:** none.
