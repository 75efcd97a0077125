# K133: an omitted third copy was late and not counted

Found by an independent tester (a model).

**Symptom.** With the store down, 10 of 24 segments had two copies after 152 s, with a complete count of 0.

**Cause.** An inspection deferred the repair for 2 minutes, and left the next one to the backoff of the failed upload.

**Fix.** Whenever only a recent seal defers a repair or its count, an inspection is scheduled for the end of that period.

**Tests.** `TestOmittedThirdCopyIsAddedTwoMinutesAfterTheSeal`.

**Cost.** At most one more inspection per segment.
