# K1682: a distribution installed another cluster's credentials

**Found by** a tester (a model). Nodes that 0.1 or 0.2 had installed loaded a new cluster's CA and keys, and every client failed.

**Cause.** The guard was skipped without `/etc/baton/cluster-id`, `baton init` created a cluster in a missing directory, and a reload applied the files before it checked their cluster.

**Fix.** Without that file, the CAs must have a certificate in common. `distribute.yaml` creates no cluster. A reload compares the files with the data directory before it applies any.

**Test.** `TestPlaybooksRefuseWithoutAChange` and `TestReloadRefusesAnotherClustersFilesAndAMismatchedKey`. **Cost:** none.
