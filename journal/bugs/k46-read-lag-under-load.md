# K46: read lag above 3 s in a regional storm and under backbone loss

**Found by** the project's benchmarks: 4.5 to 5.9 s in a storm, and 10.6 s in one run with CUBIC and 0.5% loss.

**The storm** reproduced on one machine, with 14 to 23 s, whenever it [collapsed](k17-redials-of-a-slow-owner.md). With that fix the worst lag of 13 runs
on a quiet machine was 1.6 s. Three runs on 20 saturated cores of another machine had 5.2 to 5.4 s, and one on a third 7.3 s. The storm on separate machines was not repeated.

**The loss** did not reproduce: 0.8 to 1.4 s in four runs with 100 streams. Two further runs had not finished their audit at a time limit of 50 s, and gave no figure.
A follower that stayed on a slow link explains a lag of that size, and [is fixed](k131-slow-source.md), but was not shown to be the cause.

**Test.** `TestKnownIssueReadLagExceedsItsLimitUnderBackboneLoss` reports the second case.
