# K245: a moved archive ignored what earlier releases had archived

Found by an independent tester (a model).

**Symptom.** With 0 of 12 such objects in the new bucket the backlog was 0, which is the signal to retire the old store.

**Cause.** A segment without replicas and without `ArchiveID` was assumed to be in the current store.

**Fix.** It is in the backlog until its last chunk is read there, and then gets the ID. An object that needs a restore from cold
storage counts as found.

**Tests.** `TestSegmentThatOnlyAnotherStoreHasStaysInTheBacklog`, `archive.TestReadTellsAColdObjectFromAMissingOne`.

**Cost.** After the upgrade, each archived segment is in the backlog once, and costs a few small requests and one swap.
