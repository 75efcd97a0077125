# K1721: the simulator awaited an archive check while half of the sites were down

**Found by:** a soak of the simulator, in about 1 of 2,000 seeds.

**Symptom:** "the removed object of segment ... is neither uploaded again nor reported".

**Cause:** The final outage of a run can stop half of the sites, if the others hold a majority of each shard. Nodes then have no agreed deletion policy (S7),
which includes the use of the archive, so none looks for a missing object.

**Fix:** In that case the check first restarts the stopped nodes. Its assertion and its time limit are the same. Nodes are unchanged: they still upload and check nothing during such an outage.

**Test:** `TestFixedSeedsKeepThePromises`, in which seed 205 had that outage at this commit.

**Cost:** None.
