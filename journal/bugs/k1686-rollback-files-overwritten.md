# K1686: a rollback succeeded, and kept the new release

**Found by** a tester (a model). `upgrade.yaml` had run on a node that was upgraded by hand.

**Cause.** The playbook saved any manual installation, and nothing of a package. The manual compared bytes, so a second build of the new release replaced the saved files too.

**Fix.** Both compare releases, and the playbook also saves the files of a package. The rollback checks the release that it installs, and the minimum release of the cluster.

**Test.** `TestUpgradeFromRelease4RollsBackAndStopsAtADeadHost`. The case that showed it upgraded from 0.3, and was rerun from 0.4, like those of K1680, K1683 and K1687. **Cost:** none.
