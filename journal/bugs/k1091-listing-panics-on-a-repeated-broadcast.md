# K1091: a listing crashed nodes once a stream's history repeated a broadcast

**Found by** an independent tester (a model), on real processes, after a rollback of a disk together with its witness. That is outside the fault model, and loses records.

**Symptom.** Acceptors panicked at listings of broadcasts, with `slice bounds out of range [:-1]`.

**Cause.** A page can overflow only if a history has two broadcasts with one start and date, which both confirm one candidate. The next search then asks for a negative count.

**Fix.** A candidate is confirmed at most once. The same run no longer has that panic.

**Test.** `TestHistoryThatRepeatsABroadcastDoesNotOverfillAPage`. **Cost.** None.
