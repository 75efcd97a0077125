# K1200: a healthy owner is reported as lost

**Found by** an independent promise check on an overloaded host, as `end_reason_false_node_lost`.

**Cause.** A takeover sends its fence beside its `Prepare`, so one that wins no majority can still close the owner. A reader or a replica then seals the
segment, and every seal without an encoder records `node_lost`. The inquiry corrects nothing, because the owner knows no cause but the fence.

**Why it is open.** An owner that was cut off for a moment, and learns of the seal afterwards, gives the same empty reply, and for it `node_lost` is right.
The owner would have to report whether its replicas were answering when the fence arrived. Only `end_reason` is affected.

**Test.** `TestKnownIssueFailedTakeoverReportsAHealthyOwnerAsLost`.
