# K46: read lag above 3 s in a regional storm and under backbone loss (open)

**Found by** the project's benchmarks: 4.5 to 5.9 s in a storm, and 10.6 s in one run with CUBIC and 0.5% loss.

**Cause.** Not established. A follower that stayed on a slow link explains a lag of that size, and [is fixed](k131-slow-source.md).
Those benchmarks were not repeated.
