# K1562: a read of a remainder continued after a deletion

**Found by** a review of the documented limits. Each batch checked only the record of the live log, which repair deletes about a minute after the stream.

**Fix.** Each batch also checks the stream's record, which is at most 5 s old. **Test.** `direct.TestReadOfARemainderStopsWithin10SecondsOfADeletion`.

In any read, a slow client could also take minutes for the batch that was read before the deletion. A reply now checks its stream after each second that it has spent in writes
(`api.TestSlowReplyStopsWithin10SecondsOfADeletion`).

**Cost.** One read of the record every 2 s or so, for a stream with such readers. **Limit.** Two writes may follow the deletion. If the name is reused before the check, the rest of the batch follows.
