# K323: a discarded tail copy shared its segment ID, and acked chunks were lost

**Found by** an independent tester (a model), as a regression of [K109](k109-takeover-awaits-old-owner.md). No release has it.

**Symptom.** A new session had 120 chunks acked. In place of 26 of them, the log had unacked chunks of the previous session.

**Cause.** When a later page of a tail was slow, the takeover discarded its copy and opened another segment in the same epoch, so with the same ID.
The replicas dropped that segment's chunks as duplicates, and its writer counted their acks of the first copy.

**Fix.** A takeover that has opened a copy takes a new epoch, as it does after any other discarded copy. It keeps the copy if that still fits the tail.

**Test.** `TestDiscardedCopyOfASlowTailSharesNoSegmentID`. **Cost.** One round trip in that case.
