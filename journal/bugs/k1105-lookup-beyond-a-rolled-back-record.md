# K1105: a lookup by time crashed a node after a rollback of most sites

**Found by** a tester of fixes (a model), once, in the scenario `witness-rollback`, which is outside the fault model.

**Cause**, from the stack and the code. A descriptor of the lost history ended beyond the rolled-back record, and the lookup took that offset for one of an open segment.

**Fix.** The lookup fails with `unavailable`.

**Test.** `TestSearchBeyondTheEndOfARecordFails`. **Cost:** none.
