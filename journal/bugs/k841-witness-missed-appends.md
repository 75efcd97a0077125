# K841: the witness verified a disk that had lost only appends

**Found by** an independent tester (a model) who reviewed the fix of [K400](k400-stale-peers-confirm-a-rollback.md), on real processes in 2 of 2 runs.

**Symptom.** Two nodes acked a live stream. One died, and the other's process restarted on a copy of its directory from 4 s earlier. `declare-lost`
of the first needed no `--accept-data-loss`, and 80 of 140 kB of acked bytes were gone.

**Cause.** The witness holds the version of the lease layer's last write, and the storage version is written without that layer. With no vote since the
snapshot, the start counted as verified, so the node was neither rolled back nor unconfirmed.

**Fix.** A storage version with a new chunk position is followed by a witnessed write. Writing it through the lease layer was rejected: that runs
no callback after a failure, and the version must be advertised then too.

**Test.** `TestWitnessDetectsARollbackThatLosesOnlyAppends`. **Cost.** Another small register write per second on a node that takes appends.

The witness now also [holds the position of each acked append](k400-stale-peers-confirm-a-rollback.md), which covers the last second.

The extra write is gone since a repair copy also stores its position in the witness (`TestWitnessDetectsARollbackOfARepairCopy`).
