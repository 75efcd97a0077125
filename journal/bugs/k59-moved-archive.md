# K59: moving the archive deleted every copy

Found by an independent tester (a model).

**Symptom.** After a change to another store with `survives_site_loss: true` there were no local copies and no objects, with a
backlog of 0.

**Cause.** `Archived` named no store, and the number of required copies followed the current settings.

**Fix.** A descriptor has `ArchiveID`, a digest of the endpoint, bucket and prefix. A segment of another store counts as not
archived. The last replicas are dropped only in the swap that follows a verification of the object. Segments that earlier releases
archived have no ID: they stay readable, and those with replicas are verified again. A marker object in the bucket would survive a
change of endpoint, but a partial copy of the bucket would have it too.

Testers then found two faults in this: [K245](k245-unnamed-store.md) and [K246](k246-site-endpoints.md).

**Tests.** `TestSegmentsOfAnotherStoreAreUploadedBeforeTheirCopiesAreDropped`, `TestRemovingTheArchiveRestoresThreeCopies`,
`TestSegmentThatOnlyAnotherStoreHasStaysInTheBacklog`, and two mutants.

**Cost.** 10 bytes per descriptor. After the upgrade, or a new name for the same endpoint, each archived segment with local copies
is verified once more.
