# K37: a lost owner dated its session late

**Found by** the promise check; an independent tester (a model) wrote the script. The first chunk was late by the outage.

**Cause.** An anchor reaches the record one round trip after its chunk's commit, and was lost with its owner.

| Option | Result |
|---|---|
| Ack only once the anchor is chosen | Delays the first ack, and a recovery keeps unacked chunks too. Not built. |
| Replicas note the arrival of each discontinuity | Wrong for an offline start. Not built. |
| The owner sends anchors to the replicas, and fence replies return them (T3) | Chosen. |

**Test.** `TestChunkOfALostOwnerKeepsItsTime`. **Cost.** One small message per replica and anchor. None is sent during an upgrade.

**Not fixed.** A spool stores no write times, so a first chunk that an earlier process wrote gets its arrival time. An upload faster than real time has no true time to find.
The promise check still skips sessions whose owner was lost that early, since its faults also restart replicas.

**Tests of the rest.** `TestKnownIssueFirstChunkOfAResumedSpoolIsDatedByItsArrival`, `TestKnownIssueFastUploadIsDatedInTheFuture`.
