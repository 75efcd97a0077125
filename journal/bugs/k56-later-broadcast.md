# K56: a conditional deletion erased a later broadcast

Found by an independent tester (a model).

**Symptom.** A backend read the epoch, the same session then started another broadcast, and `DELETE ?epoch=N` erased it with a 204.
The session had resumed after `broadcasts.timeout`, or had been connected without input.

**Cause.** The condition compared only the epoch at which the session began.

**Fix.** A resume after a timeout raises `SessionEpoch`. A first byte takes no epoch, so `/epoch` returns `SessionEpoch - 1` until
then, and a request with that value applies only while the session is empty. A new session skips an epoch, so no earlier state
has the same value. The record shows a first byte one round trip after its ack: `/epoch` therefore reads the committed offset of an
empty session, and the request checks the end that it recovers.

| Other option | Why not |
|---|---|
| A new epoch at the first byte | Two more round trips before each broadcast's first ack. |
| A higher value after the first byte | The epochs of events and of the status would no longer work as conditions. |
| A second parameter | Programs that pass only `epoch` would stay exposed. |

**Tests.** `request_scope_test.go` in `internal/testkit/sim`.

**Cost.** `/epoch` can return 0, which nodes of earlier releases refuse. A request that arrives within a round trip of the first byte
gets `conflict` only after its fence, which costs that publisher one reconnect.
