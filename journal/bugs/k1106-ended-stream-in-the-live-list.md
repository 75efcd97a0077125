# K1106: the live list had an ended stream while a takeover was stalled

**Found by** an independent tester (a model), in a recorded history: for over 5 s after the end. It is a regression of [K42](k42-counts-and-live-list.md)'s fix.

**Cause.** A node listed the stream that it was taking over from the record that it had read before, and the listing node did not check that entry.

**Fix.** Such a stream is a candidate, like one that a fenced replica reports, so the listing node reads its record.

**Test.** `TestLiveListOmitsAStreamThatEndedDuringAStalledTakeover`.

**Cost.** A read of a record for each stream that is in a takeover and may be on the page. A listing node of an earlier release omits those streams, as that release does.

**The rest.** A node that could not read the record kept the entry, for [K940](k940-live-list-during-a-segment-roll.md). With a slow disk and a partial partition, its reply
took 8 s in a second tester's runs (a model). It now waits 1 s, omits the stream and names its owner in `unreachable_nodes`, which already means that the list may lack that node's streams.
Tests: `TestNodeThatCannotReadTheRecordOmitsAnEndedStream`, `TestListNamesTheOwnerOfARollingStreamWhoseRecordItCannotRead`.
