# K46: read lag above 3 s in a regional storm and under backbone loss (open)

**Found by** the project's benchmarks: 4.5 to 5.9 s in a storm, and 10.6 s in one run with CUBIC and 0.5% loss.

**Cause.** Not established. A follower that stayed on a slow link explains a lag of that size, and [is fixed](k131-slow-source.md).
The storm was not repeated.

**Test.** `TestKnownIssueReadLagExceedsItsLimitUnderBackboneLoss` runs 100 streams with CUBIC and 0.5% loss. On a busy machine, acks fell
behind too, and 24 reads were still missing at the end. In a quieter run the worst lag was 1.9 s, and with 50 streams 0.6 s. The storm has no test: its 60 nodes and 10,000
streams need an idle machine, or the lag measures the lack of CPU. `baton bench --workload workloads/regional-storm.yaml` runs it.
