# K766: an offline agent discarded the broadcast that followed `baton end`

**Found by** an independent tester (a model). The encoder stopped, the uplink went down, the stream was ended, and the next encoder started before the
uplink returned. The agent exited with `stream_ended`: 120 of 240 frames were stored. 39bfb1f does the same.

**Cause.** That error was final for all unacked input, also for input that began after the end.

**Fix.** The agent notes, in its spool too, the discontinuity with which it stops being idle. `stream_ended` now has the stream's end offset. If that is
exactly where this input begins, none of it is committed, and a new session sends it. Rejected: sending nothing before `Resume` (4ecc1ce), since a
silent drop looks connected; and the same for `session_replaced`, which would displace a live backup.

**Test.** `TestOnlyNewInputAfterAMissedEndStartsTheNextBroadcast`.

**Cost.** One sync of the manifest per such input. `Refuse` and `session.json` each have one more optional field.
