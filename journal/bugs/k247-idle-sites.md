# K247: drained or unstarted sites stopped retention

Found by an independent tester (a model).

**Symptom.** After three of six sites were drained and stopped, or added but not started, 0 of 12 streams were trimmed. The fix of
K3 caused this.

**Cause.** They counted among the sites of which a majority must report its policy.

**Fix.** An unreachable node without a shard is not awaited. A policy that it has reported still applies.

**Tests.** `settings.TestStoppedSitesWithoutShardsDoNotRestrictThePolicy`.

**Cost.** None.
