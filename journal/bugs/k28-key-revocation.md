# K28: deletions and resets revoked the wrong key, or none

Found by a review of the project (by a model).

**Symptom.** A successful `DELETE` left the key valid, and a delayed one revoked a later key. A repeated reset, or a refused `Hello` with
the old key, disconnected the current publisher. The old publisher got `lease_lost`, not `token_revoked`.

**Cause.** A deletion raised the key's register and then took an epoch, as two decisions, and took any deleted record above its epoch
for a repetition. A reset always took an epoch, and a `Hello` fenced before its key was checked.

| Option | Result |
|---|---|
| Confirm the record before the raise | A broadcast can still begin between the two. |
| Delete, then raise, then end the sessions in between | A camera reconnects within that window, and the stream exists again after the 204. |
| Revoke in the deletion's record, and then raise the register | Chosen. One Paxos decision refuses or applies both. An old node that drops the field finds the register raised. |

**Fix.** Rules G1 to G4. The same field lets acceptors refuse an old key, and a repeated reset, without a promise. A fenced owner checks
the key before it closes its encoder.

**Tests.** `stream_key_test.go` in `internal/testkit/sim`. **Cost.** A publisher with a key learns of a lost lease one read later, at most 0.3 s.
