# K403: a new session is told that it was replaced (open)

Found by an independent tester (a model).

**Symptom.** A session without `optimistic` gets `session_replaced` before its first `Resume`, if the previous broadcast times out or the
previous session reconnects after `Session`. No newer session exists. The protocol tells every encoder to start again in that case, and
ours do, so nothing is lost.

**Cause.** L4 refuses another session if the record's epoch exceeds its token's, and takeovers without a new session raise that epoch too.

**Option, not built.** Compare with the epoch of the latest session, end or key reset. L4 is what stops a delayed `Hello` from
taking a live stream, and K1 and the condition of an end rely on it, so the change needs the model first.

**Test.** `e2e/knownissues/testdata/durability/k403_new_session_refused_by_timeout.py`.
