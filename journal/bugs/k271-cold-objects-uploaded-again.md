# K271: an upgrade uploaded every object in cold storage again

Found by an independent tester (a model). It was a regression of the fix of K59.

**Symptom.** Without `survives_site_loss`, 12 of 12 objects that needed a restore were replaced by new uploads.

**Cause.** A descriptor of an earlier release names no store, so its segment went through an upload, which reads the whole
object back and replaces it if that fails.

**Fix.** If the replicas stay, the object is only looked up, like one without replicas, and uploaded if the lookup fails. Accepting
a cold object in the upload was rejected, because the last replicas could then be dropped without a verification.

**Test.** `repair.TestObjectOfAnEarlierReleaseIsUploadedAgainOnlyIfItIsMissing`.

**Cost.** Only the last chunk of such an object is verified, until `survives_site_loss` is set.
