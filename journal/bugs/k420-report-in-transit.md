# K420: video that began during a short outage was dated by its end

**Found by** an independent tester (a model): the clip of its first 5 s was empty.

**Cause.** The connection survived, so no `Hello` gave the first chunk's age. That chunk waited in the socket, where any report would have aged too.

**Fix.** A report precedes such a chunk ([K422](k422-unlisted-discontinuities.md)), and has the publisher's monotonic clock. The node compares that with
the fastest report, and adds the difference to the ages. The first report follows `Resume` at once. Correcting the anchor afterwards was rejected: listed dates would change.

**Test.** `TestBacklogOfManyDiscontinuitiesKeepsItsTimesInTransit`. **Cost.** The optional field `clock_ms`, which earlier nodes ignore.
An outage that starts between `Resume` and the first report is still not measured.
