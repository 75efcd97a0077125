# K62: one node's archive setting dropped all local copies

Found by an independent tester (a model).

**Symptom.** 40 s after the first site restarted with an archive, up to 8 of 24 recordings got 503 on the other nodes. A rollback
made that permanent.

**Cause.** A coordinator dropped replicas by its own settings.

**Fix.** Uploads need the [agreed policy](k03-retention-mismatch.md). Dropping the last replicas also needs a report of the same
store and `survives_site_loss` from every node, stopped ones included, since a node without it could not read. A node stores that
result, so that a restart during an outage does not fill the disks.

**Tests.** `TestSettingsOfOneNodeDeleteNothingThatTheOthersKeep`, `TestDeletionStartsOnceTheLastNodeAgrees`.

**Cost.** Upgraded nodes neither upload nor delete objects during a change of the store, or while a node of the first release
runs.
