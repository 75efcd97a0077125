# K12: a delayed request without an epoch deleted a later broadcast

Found by a review of the project (by a model).

**Symptom.** A `DELETE` without `epoch` waited in a paused node. Its client repeated it elsewhere, the name was used again, and the
node then deleted the new broadcast.

**Cause.** The node took the stream's epoch when it ran the handler, and dropped the request only if the client had closed the connection.

**First fix (3028b0d).** The node refused such a request if a stall of its process had ended less than 1 s before its arrival. That missed a pause below 0.6 s, and every delay in a proxy
or the network: the node receives the same bytes at the same time as from a client that has just sent them and means the later broadcast, so any rule that serves one serves the other.

**Fix.** An `end` or `DELETE` needs `epoch`, and a key reset `generation`. The 400 follows the token check and has the current value, which every caller that passes that check may read anyway.
The refused request only reads; the old fallback of a reset created a missing key. The check for stalls is deleted.

**Tests.** `e2e.TestRequestWithoutItsConditionIsRefusedWithTheCurrentValue`, `e2e.TestDelayedDeleteSparesALaterBroadcast`.

**Cost.** A `curl` needs two requests. The CLI and the Go client of every release already send the condition.
