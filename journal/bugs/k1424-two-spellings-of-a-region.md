# K1424: two spellings of a region counted as two regions

**Found by** a tester (a model), who read the code. With `region: West` and `region: west`, both copies of a commit could be in one region.

**Cause.** Only one topology file was checked, and only for case. An addition was not compared with the cluster's map, and `us-west` and `us_west`, or two Unicode forms of one name, passed everywhere.

**Fix.** `topology.CheckSpelling` compares sites and regions without case, Unicode form, invisible characters and the choice of separators. It applies to a new cluster and to each
addition. A node's start no longer checks it, and a name that the cluster has stays valid.

**Tests.** `TestSecondSpellingOfAFailureDomainIsRefused`, `TestSecondSpellingIsRefusedOnlyForNewNodes`, `TestUnsafeChangesAreRefused`. **Cost:** none.
