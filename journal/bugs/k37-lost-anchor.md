# K37: a lost owner dated its session late

**Found by** the promise check; an independent tester (a model) wrote the script. The first chunk was late by the outage.

**Cause.** An anchor reaches the record one round trip after its chunk's commit, and was lost with its owner.

| Option | Result |
|---|---|
| Ack only once the anchor is chosen | Delays the first ack, and a recovery keeps unacked chunks too. Not built. |
| Replicas note the arrival of each discontinuity | Wrong for an offline start. Not built. |
| The owner sends anchors to the replicas, and fence replies return them (T3) | Chosen. |

**Test.** `TestChunkOfALostOwnerKeepsItsTime`. **Cost.** One small message per replica and anchor. None is sent during an upgrade.

The promise check still skips sessions whose owner was lost that early, since its faults also restart replicas.

**Resumed spools.** A spool stored no write times. The optional file `times` now has those of each process's first chunk, and of each discontinuity
and pause. A field in the chunk records was rejected, because earlier releases could not read the spool. The times are from the calendar, the only clock that
outlasts a reboot; one in the future or over 30 days old is ignored. The cost is one write and sync per such chunk.
Tests: `TestSpoolKeepsWriteTimesAcrossRestarts`, `TestFirstChunkOfAResumedSpoolKeepsItsWriteTime`.

**Fast uploads stay open.** No input says when a file was recorded, and each other choice breaks a promise of 39bfb1f, which documents the future dates.

| Option | Result |
|---|---|
| Limit each date to its arrival | An hour of video shares a few seconds, so no clip by time works, and HLS dates overlap. |
| Count back from the end of the upload | Listed dates change, and overlap the previous broadcast. A program that clips at `started_at` plus a media time gets nothing. |

`TestKnownIssueFastUploadIsDatedInTheFuture` shows it.

**Closed** by [a new definition](../chunk-times.md): a time is that of the receipt, and never changes. The rules and tests named above are deleted; `internal/core/read/dates_test.go` has their successors.
