# K204: a refused end disconnects a later publisher

Open, and new with the [fix of K56](k56-later-broadcast.md). **Found by** an independent tester (a model). An `end` or `DELETE` that gets 409
within a round trip of a broadcast's first ack still disconnects its publisher (16 of 16 trials). It resumes without loss.

**Cause.** The record does not show the first byte yet, so `sealStream` fences, and only the recovery finds the byte and refuses.

**Not tried**, for lack of time: ask the owner for its committed offset before the fence, as `ReadConditionEpoch` does.

`e2e/knownissues/testdata/handoff/k204_refused_end_fences_first_bytes.py` shows what remains.
