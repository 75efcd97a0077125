# K341: a repeated end had an unknown outcome

**Found by** an independent tester (a model). 16 of 96 ends of an ended stream got `outcome_unknown` when the next session
started at the same time. At 39bfb1f none did.

**Cause.** Every rejected proposal counted as one that may take effect, even if it changed nothing. Sessions probably preempt
more of them since they have precedence.

**Fix.** A proposal that ends an ended session does not count, so the reply is the true `conflict`.

**Test.** `TestRepeatedEndThatLosesItsRepliesIsAConflict`. **Cost:** none.

## The same 503 for deletions and first ends

**Found by** an independent promise check: one of 998 requests got a 503 after 0.8 s while one of five sites was paused. The same seed on 3028b0d gave one after 0.6 s with no fault at all.
Its history showed a repeated `DELETE`, and a new session 0.1 s later. So the pause was a wrong lead. The first run's history was not kept, so its cause is inferred.

**Cause.** The fix above covered only repeated ends. A new session preempts the request's `Accept`, and its record then refuses the retry. The session may or may not have extended that
proposal, so the reply was `outcome_unknown`. In the simulator, with a session that starts within 0.3 s of the request:

| Requests with `outcome_unknown`, of 300 | No fault | One site paused |
|---|---|---|
| First end | 30 | 30 |
| First deletion | 41 | 22 |
| Repeated deletion | 40 | 15 |

**Fix.** The node resolves the record, and reads the outcome from it: `DeletionEpoch` for a deletion, and the broadcast's end for an end. It answers 204 or 409, and a deletion that took effect now also raises the
key's generation. The outcome stays unknown only without a quorum, or if that broadcast has already left the record. A field for the epoch of the last end would be exact, but 3028b0d drops unknown fields.

**Test.** `TestRequestThatRacesWithANewSessionHasATrueOutcome`; 2,400 seeds had no unknown or false outcome. **Cost:** one read, only after such a race.
