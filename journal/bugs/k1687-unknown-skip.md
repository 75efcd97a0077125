# K1687: a `baton_skip` that named no node was ignored

**Found by** a tester (a model). The last site was upgraded, which raised the minimum release.

**Cause.** Nothing checked that an entry matched. A misspelled variable, and a value with a space, had the same effect. `--limit` without `localhost` ran no task and succeeded.

**Fix.** `baton_skip` also takes sites. An unknown name or variable, `--limit` and `--check` are refused.

**Test.** `TestPlaybooksRefuseWithoutAChange`. **Cost:** none.
