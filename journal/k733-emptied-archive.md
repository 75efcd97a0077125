# K733: an emptied store gets no new uploads (open)

**Found by** an independent tester (a model), by reading, and confirmed in the simulator.

**Symptom.** If a store loses its objects but keeps its endpoint, bucket and prefix, segments still count as archived, and keep two local copies.
They stay readable, and those copies are dropped only after a new verified upload.

**Cause.** A descriptor names its store by address, and nothing looks for an object again.

**Why it is open.** A store that loses objects is outside the fault model, and no option below was built. A new `prefix` uploads everything again.

| Option | Why not |
|---|---|
| The daily audit looks up every object | Several billed requests per retained segment and day. |
| A marker object identifies the store | An expiry rule or a migration that omits it would upload everything again, and it misses a partial loss. |

**Test.** `TestKnownIssueEmptiedArchiveGetsItsSegmentsAgain`.
