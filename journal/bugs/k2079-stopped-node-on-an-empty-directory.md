# K2079: `upgrade.yaml` started a stopped node on an empty directory

**Found by** a tester (a model). A changed `data_directory` had been distributed.

**Cause.** The guard of K1980 passed if the process had no open `LOCK`.

**Fix.** It then requires a `LOCK` in the configured directory. A stopped node can still return to a directory that it has used before.

**Test.** "a stopped node does not start on another data directory" in `TestPlaybooksRefuseWithoutAChange`. **Cost:** a node with a replaced disk is started by hand.
