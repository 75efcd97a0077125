# K42: damage counters, the count and the live list

Found by a review of the project (by a model).

**Symptom.** Damage counters rose without corruption. The under-replicated count omits a third copy that lagged at its seal for 2
minutes. The live list can omit a stream during a handoff.

**Cause.** The scrubber and reads counted a copy that was only short, or already deleted as archived or trimmed. The list asks
each node what it owns, and no node owns a stream between the fence and the next record.

**Fix.** Both counters ignore a copy that is merely absent. Its coordinator is still told, and counts it if a descriptor expects
it.

**Tests.** `TestCopyThatLaggedAtTheSealIsNoScrubError`, `TestReadOfAnArchivedSegmentCountsNoDamage`.

**Cost.** None.

**The count** omitted a lagging third copy for 2 minutes even while its repair kept failing. It now counts from the first failure
(`TestReplicaThatLaggedAtTheSealIsAFaultOnceItsRepairFails`). A copy whose routine repair is still to come stays uncounted: the count is promised to be 0
in a healthy cluster however often encoders reconnect, which counting it broke ([repair.md](../repair.md)). `can-erase` sees all. [K272](k272-truncated-active-file.md) later added it to the count.

A node now also lists a stream that it takes over for an encoder, from the recovery of its open segment on, with the fenced owner
and its epoch. That covers the tail copy and the proposal (`TestLiveListHasAStreamWhoseTakeoverIsNotChosenYet`). For the first round
trip, replicas report their fenced segments, and the listing node reads the record of each such stream that nobody lists. Listing them without that read would show ended and deleted streams.
That costs a page one more round trip during a handoff. Tests: `TestLiveListHasAStreamThroughoutItsHandoff`, `TestListOmitsAnEndedStreamWhoseReplicasAreStillFenced`.
