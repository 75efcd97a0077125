# K1056: a deletion during an upload left the object for up to an hour

**Found by** an independent tester (a model): the object was still in the bucket 120 s after the `DELETE`, where a minute is promised.

**Cause.** The purge deleted the object's name before the upload completed, and only the hourly sweep looked again.

**Fix.** After every upload, its node applies the sweep's rule: it deletes the object if a chosen record has trimmed all of it.
The sweep remains for an uploader that crashes or is cut off just then.

**Test.** `TestUploadThatOutlastsADeletionLeavesNoObject`. **Cost.** One quorum read per upload.
