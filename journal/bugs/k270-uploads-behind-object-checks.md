# K270: new segments were not archived until every earlier object was checked

Found by an independent tester (a model). It was a regression of the fix of K245.

**Symptom.** After an upgrade with 2,000 archived segments and a store that answered reads in 500 ms, new segments were
archived after 91 s, not 9 s. The delay grows with the archive, while disks that are sized for minutes of video fill.

**Cause.** Uploads and the checks of archived segments shared one queue, in which the checks had the same or a higher priority.

**Fix.** The checks have their own queue, and the lowest priority on the uploading replica. A lower priority in the same queue
was rejected: new segments with three copies already have the lowest.

**Test.** `repair.TestUploadDoesNotWaitForTheChecksOfArchivedSegments`.

**Cost.** A coordinator runs up to 16 more archive jobs while it has checks to do.
