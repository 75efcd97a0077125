# K2078: a `baton_skip` in an inventory was ignored

**Found by** a tester (a model). The site was upgraded, and the minimum release rose for good.

**Cause.** Only localhost read and checked the variables, and it is not in the group `baton`.

**Fix.** Each host checks its variables' names, and that its inputs equal those of localhost.

**Test.** "skip in an inventory" in `TestPlaybooksRefuseWithoutAChange`. **Cost:** none.
