# K204: a refused end disconnected a later publisher

**Found by** an independent tester (a model); new with the [fix of K56](k56-later-broadcast.md). An `end` or `DELETE` that got 409
within a round trip of a broadcast's first ack still disconnected its publisher (16 of 16 trials).

**Cause.** The record does not show the first byte yet, so `sealStream` fenced, and only the recovery found the byte and refused.

**Fix.** A request for an empty session first asks the owner. A committed byte refuses it, and one in flight is awaited. Asking alone would leave
the time until the fence, so an owner without a byte writes none for 0.8 s. If the owner does not answer, the recovery still decides.

**Tests.** `TestRefusedRequestDoesNotFenceAFirstByte` and the three after it. **Cost.** One more round trip for such a request.
