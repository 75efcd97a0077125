# K404: the recent segments of a lost chunk file were not counted

**Found by** an independent tester (a model). A running node lost its chunk files 3 s after 10 streams had ended. The count was a complete 0 for 49 s.

**Cause.** A missing copy of a recent segment counts as a lagging one unless its node had a fault, and a report of lost copies was not among those faults.

**Fix.** It is, for as long as a segment from before the report is recent.

**Test.** `TestRecentSegmentsOfALostFileAreCounted`. **Cost.** For that time, the node's lagging copies are counted too.
