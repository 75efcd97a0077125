# K1104: after "Lost records", a reset returned a key that had been revoked (open)

**Found by** an independent tester (a model). The loss of those records is outside the fault model.

**Cause.** A key is a signature of a name and a generation, and a lost generation starts again at 1.

**Tried.** Starting at the minimum epoch passed the test below, and was undone. Two nodes with different minimums can then revoke each other's first key, and the
simulator's rule for a revoked key counts generations from 1. The runbook replaces the signing key, which also covers the lost revocations of tokens.

**Test.** `TestKnownIssueKeyAfterAnAcceptedLossRepeatsAGeneration`.
