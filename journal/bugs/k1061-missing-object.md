# K1061: `declare-lost` never exited for a segment with neither a copy nor an object

**Found by** an independent tester (a model). Both sites with an archived segment's copies were lost, and the store was empty. The command
reported "2 segment copies to move" until a timeout, and named no stream.

**Cause.** K732's count of unrecoverable segments omitted every archived one.

**Fix.** An archived segment without a local source counts if the node has no archive, or if the store replies that the object is missing.
A scan looks up only its first such segment, and that is the one whose stream the command names. An error of the store proves nothing, so the
command then still waits. The message now also suggests restoring the archive.

**Replaced.** The lookup cost one request to the store per scan of a shard with such a segment, and named nothing while the store was down or the object was
truncated or cold. Only a named segment starts a salvage, so a tester (a model) found the bytes unreadable although the declared node was running with its
copy. An archived segment is now named once its repair stalls, like any other ([salvage](../salvage.md)), and the lookup is deleted. In return, an outage of the
store names a segment that returns with it; the error therefore advises deletion last.

**Test.** `TestSegmentThatTheArchiveDoesNotReturnIsNamedAndSalvaged`, `TestSegmentThatTheArchiveReturnsIsNotNamed`.
The command can exit with 1 while other segments are still being restored from the archive.
