# K542: dates stay early after a publisher's clock stops

**Found by** an independent tester (a model), in the simulator, as a regression of [K420](k420-report-in-transit.md).

**Cause.** If `clock_ms` loses seconds while the connection survives, as in a paused virtual machine, every later report seems delayed by that much.
The delay counts as a backlog, which hides the lag from T2, and decays by only 1 ms per second.

**Fix.** A report cannot precede a commit that it confirms. If its clock says so, the measurement restarts.

**Test.** `TestDatesFollowAPublisherWhoseReportedClockStopped`. **Cost:** none.
