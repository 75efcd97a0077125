# K3: one site's `max_age` deleted other sites' streams

Found by a review of the project (by a model).

**Symptom.** One site with `max_age: 10s`, beside the fleet's 720h, deleted 9 of 30 streams that had no copy there. `config check`
called it valid.

**Cause.** The shard's coordinator applied its own limits.

**Fix.** `init` and `config check` refuse the mismatch. They cannot see a file that was edited on its machine, so nodes also apply
only the intersection of all known policies, once every reachable node and a majority of the sites have reported. Rejected: an
answer from every node (one dead node would stop retention after the next restart); the median of the sites (a mistyped age would
apply halfway through its rollout); equal values only (any rolling change would suspend the old limit too).

**Tests.** `internal/core/repair/policy_test.go`, `TestClusterWithDifferentDeletionSettingsIsRefused`, and a mutant.
`TestInitBuildsEveryFileFromTheSharedOne` expected a warning for this mismatch, and now expects the refusal.

**Cost.** One node without a limit suspends it for all, so there is a gauge and an alert. A node of an earlier release still
deletes by its own settings.
