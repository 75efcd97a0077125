# K323: a discarded tail copy shared its segment ID, and acked chunks were lost

**Found by** an independent tester (a model), as a regression of [K109](k109-takeover-awaits-old-owner.md). No release has it.

**Symptom.** A new session had 120 chunks acked. In place of 26 of them, the log had unacked chunks of the previous session.

**Cause.** When a later page of a tail was slow, the takeover discarded its copy and opened another segment in the same epoch, so with the same ID.
The replicas dropped that segment's chunks as duplicates, and its writer counted their acks of the first copy.

**Fix.** A takeover that has opened a copy takes a new epoch, as it does after any other discarded copy. It keeps the copy if that still fits the tail.

**Test.** `TestDiscardedCopyOfASlowTailSharesNoSegmentID`. **Cost.** One round trip in that case.

**Why the random seeds missed it.** Only the backlog seeds had tails of several pages, and there a replica is wiped, so no reply can be ignored.
The oracle now derives from the appends that a segment ID has one writer, and one seed in 16 delays the later pages of such tails.
With the fix undone (a mutant), 20 of seeds 0 to 999 fail. A first version of that fault found 0 to 4: the owner writes a second page
only after its replicas have stalled and it has rolled, so the fault must follow the stream and not one segment.
