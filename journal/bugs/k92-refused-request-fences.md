# K92: a refused end disconnected the later publisher

Found by an independent tester (a model).

**Symptom.** A repeated `end?epoch=N` got 409, and the next broadcast's publisher got `lease_lost`, in 7 of 12 trials.

**Cause.** A record with a version in flight is not confirmed, so it could not refuse for good. The request went on, and fenced that
record's open segment beside its `Prepare`. Timeouts and trims had the same mistake.

**Fix.** `sealStream` sends neither a fence nor a `Prepare` if the record that it has read refuses the claim. It first finds the chosen record.

**Test.** `TestDelayedDeletionSparesALaterBroadcastAndItsKey`. **Cost.** None.
