# K1982: the playbooks could install a regenerated initial map

**Found by** a tester (a model), from the code. A new node would spread its `min_release` during an unfinished upgrade.

**Cause.** `baton init` writes a deleted `initial-map.yaml` again, under the same cluster ID.

**Fix.** `install.yaml` and `distribute.yaml` copy nothing if an installed node has another initial map. An installation by hand is not checked.

**Test.** `TestPlaybooksRefuseWithoutAChange`. **Cost:** none.
