# K1651, K1652: any higher promise ended a healthy owner's lease

**Found by** a tester (a model), in 0.4. A node with an inbound link of 1 Mbit/s served status requests, and 3 to 7 of 40 sessions on a healthy node got `lease_lost` (K1651).
A `Hello` that was refused behind a cut link cost its successor the connection 20 s later, when another acceptor failed (K1652). The rest of [K56](k56-later-broadcast.md), an end that fences
before it is refused, and the lost leases of [K26](k26-untraced-observations.md#the-lost-leases) are of the same kind.

**Cause.** An owner took a fence or one declined version for its replacement. Both show only that a takeover has begun. In K1651, the slow node also took missing probe replies for a blocked segment.

**Fix.** Rule L8: a preempted owner waits 240 to 480 ms, and reads the record. Unless that refuses it, it takes another epoch on the same connection, as after a suspension, with its uncommitted
chunks as early data. A write-back needs the reply of another node, or else heartbeats that show a quorum and an unreachable owner.

The old owner must not delay a real successor. A new session, an end and a reset have precedence (L7). A reconnect has none, so its fence now names its attempt, and the old owner closes at once, without the read.

| Other option | Why not |
|---|---|
| Wait 1 s for every rival, as a reader does | A roll behind an old promise would delay acks by 1.4 s, and a reconnect with slow syncs would still be preempted. |
| Take the epoch without the read | An acceptor that lacks the successor's record would promise it, which is the cause of K1652. |
| Acceptors drop old promises | It changes L1, and does nothing for a fence. |

Two wrong guesses. The wait first grew with the reply margin, which is seconds just after a site fails, so one seed in 10,000 missed the 2 s. And the owner first closed with `lease_lost` after a deletion too, and its later check of the key then preempted the deletion's own write of that register. It now takes `token_revoked` from the record.

**Tests.** The oracle requires a cause for every `lease_lost`; 46 of 200 seeds failed that before. A quarter of the seeds also preempt every owner in normal operation, where no connection may fail.
See `preemption_test.go` in `internal/testkit/sim`, and the model `C-preemption`. Two tests asserted that a rejected roll or seal closes the connection, and now assert that it continues.
Scripts report each preemption, since two mutants survived once it cost no connection. The promise check assumed one epoch per attempt; it now accepts a later one that an event announces,
and checks every event against the epochs of the chunks that were read.

**Cost.** A replaced publisher learns of it up to 0.5 s and one read later. A preemption delays acks by that plus a takeover, and appears as an interruption in the events. A fence is 12 bytes longer.

## What a tester of the fix found

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| K1961: a slow reconnect was preempted again and again, for over 20 s | The old owner looked for the later attempt only among its own node's fences. A cut link hid it, and a fence of 0.4 names none. | It also asks the other replicas. Below the minimum release 5 it closes at once. | `TestPreemptedOwnerBehindACutLinkDoesNotDelayALaterAttempt` |
| K1962: a new session got `session_replaced` without any reconnect | The owner's further epoch made earlier tokens obsolete. | Its record keeps `MinTokenEpoch`, as a seal does. | `TestPreemptedOwnerRefusesNoNewSession` |
| K1963: a preempted direct encoder was listed as `reconnected`, also in 0.4 | Its node starts a new attempt. | That attempt takes the reason from its predecessor on the node. | `TestPreemptedDirectEncoderIsNotReportedAsReconnected` |

`TestKeyResetIsReportedToTheConnectedPublisher` had an owner that cannot read after a reset. That one now gets `no_quorum` once its read fails, and the test's limit of 400 ms applies to a later attempt.
