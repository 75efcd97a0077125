# K2080: two runs of `restart.yaml` stopped two sites at once

**Found by** a tester (a model). Both runs waited for the same node, then saw every node ready, and exited 0.

**Cause.** Nothing excluded a second run.

**Fix.** A run first writes a random ID on every host, and a restart requires that ID. Both hold one `flock`, so the later run's checks follow any restart that the earlier run has begun.
A lock for the whole run was rejected: an interruption would leave it behind, and on the administration machine it would miss a second operator. Runs whose `baton_skip` leaves them different hosts are not fenced on those.

**Test.** "a later run starts" in `TestPlaybooksRefuseWithoutAChange`. **Cost:** the earlier run fails even if the later one is then refused. A run also fails at a host that has rebooted since its start.
