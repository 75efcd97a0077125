# K734: a repeated `declare-lost` could fail the register store

**Found by** the simulator (about one seed in 10,000).

**Symptom.** The command was repeated throughout a partition of several minutes. When that healed, nodes overflowed their register queue and stopped voting.

**Cause.** Each attempt stayed stored as pending until its coordinator answered. Each one was polled separately, and each change rewrote the whole list.

**Fix.** One entry stands for all attempts with the same coordinator and nodes. It is deleted only once the coordinator has none of them, and
no later one has arrived.

**Test.** `TestRepeatedDeclarationIsStoredOnce`. **Cost.** None.
