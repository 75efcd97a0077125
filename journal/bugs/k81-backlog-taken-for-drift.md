# K81: a steady backlog was taken for clock drift

**Found by** an independent tester (a model): dates and clips were 15 s late.

**Cause.** T2 took any constant lag for drift.

**Fix.** It subtracts the backlog that the publisher reports, and the time for which that report was queued. For a client without reports the two cases have the same arrivals.

**Test.** `TestReportedBacklogKeepsItsTimes`. **Cost.** Up to 2 KB of memory per stream.
