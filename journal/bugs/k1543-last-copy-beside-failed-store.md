# K1543: a last copy waited 10 minutes although the store had failed too

**Found by** a tester (a model), on real processes. With `survives_site_loss: false`, a site failed together with the store. After 90 s, 14 of 16 segments had one
reachable copy, and nothing was repaired.

**Cause.** The planner counted an archived segment's object as a second copy, whether or not the store answered.

**Fix.** While a node is absent, every node lists the prefix's markers once per audit delay. After an error, objects do not count, so a last copy is repaired at once.

| Other option | Why not |
|---|---|
| Never count the object | Each reboot would start a copy of all of a node's recordings. |
| Look up each object | One request per segment of the absent node, at every scan. |

**Test.** `TestLastCopyBesideTheArchiveWaitsOnlyWhileTheStoreAnswers`.

**Cost.** One listing per node every 10 s during a node's absence.
