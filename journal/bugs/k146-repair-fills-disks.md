# K146: repair filled the disks and stopped all ingest

Found by an independent tester (a model).

**Symptom.** One of four sites was down beyond `unreachable_timeout`. The other disks filled, and 4 of 4 streams were refused,
even after its return.

**Cause.** Repair stopped only at the threshold that also refuses new segments.

**Fix.** A node takes a new replica of a segment that already survives the loss of a region only while it has [spare
space](../../docs/storage.md#faults) above that threshold. It advertises that, so coordinators choose another target. Last copies may
still use the space.

The first version kept a tenth of the filesystem, up to 32 GiB. That would have stopped the repair of a small cluster on a large
shared disk, so the margin now follows the size of the chunk files.

**Tests.** `TestOnlyLastCopiesAreRepairedIntoTheSpaceOfLiveStreams`, `storage.TestSpareBytesEndBeforeTheDiskIsFull`.

**Cost.** On nearly full disks, segments keep two copies, and are counted.
