# `Close` returned nil for a spool that could not resume

**Found by:** an independent tester (a model), from the code.

**Symptom:** After `data_loss`, `stale_attempt` or `bad_offset`, `Close` reported the unacked bytes as resumable.

**Cause:** It knew only of the errors after which it exports the spool.

**Fix:** It returns `ErrUnackedBytes`, and names `baton spool export`. It keeps the session, because an operator may
still bring the missing disks back.

**Tests:** `TestCloseReportsASpoolThatCannotResume`.

**Cost:** None.
