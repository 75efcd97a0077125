# K891 and K892: a client without CPU time never passed silent nodes

**Found by:** an independent tester (a model), in the unreleased fix of [K17](k17-redials-of-a-slow-owner.md).

**Symptom:** `baton publish`, stopped for 0.8 s of every 0.9 s, with three paused nodes at the head of its list, had not connected
after 25 s. Before that fix it took 3.6 s.

**Cause:** The host delay spaced the dials by up to 8 s, but a round ended after 5 s, and the next one began at the same nodes.

**Fix:** The time for which a dial is postponed does not count towards the round's timeout, and the spacing is at most 2.5 s. That client
connects in 5.4 s.

K892 was found in the code: a supervisor and its background dial shared a `latenessMeter` without a lock. It now has one.

**Tests:** `TestRoundPassesSilentNodesDuringAHostDelay`, and `TestLatenessMeterTakesConcurrentTimers` with `-race`.

**Cost:** Such a client dials a further node every 2.5 s. The storm was not rerun for this change.
