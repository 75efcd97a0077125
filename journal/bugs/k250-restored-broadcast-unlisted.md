# K250: a restored broadcast could vanish from the list

**Found by** an independent tester (a model): 3 of 12 streams, when broadcasts alternated between upgraded nodes and those of the first release.

**Cause.** An end logged only the latest broadcast. A restored one before it was dropped with the history, and the next restoration took it for logged.

**Fix.** An end also logs the first two broadcasts of the record, which include any restored one. Rejected: logging all, which is quadratic for a flapping publisher.

**Test.** `TestRestoredBroadcastOutlivesTheNextRecordWithoutAHistory`. **Cost:** up to two more log appends at the end of a reused name's broadcast.
