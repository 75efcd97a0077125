# K1981: the playbooks refused restarts that the manual allows

**Found by** a tester (a model). `upgrade.yaml` could not restore a node that was rolled back too late, and neither playbook ran on full disks.

**Cause.** Both began by requiring status 200 from every node.

**Fix.** A node need not be ready for its own upgrade, and "no write quorum" counts as caught up, as in the manual.

**Test.** `TestUpgradeFromRelease4RollsBackAndStopsAtADeadHost` and `TestPlaybooksRefuseWithoutAChange`. **Cost:** none.
