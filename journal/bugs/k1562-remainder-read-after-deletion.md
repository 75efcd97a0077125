# K1562: a read of a remainder continued after a deletion

**Found by** a review of the documented limits. Each batch checked only the record of the live log, which repair deletes about a minute after the stream.

**Fix.** Each batch also checks the stream's record, which is at most 5 s old. **Test.** `direct.TestReadOfARemainderStopsWithin10SecondsOfADeletion`.

**Cost.** One read of the record every 2.5 s. **Limit.** As in any read, a slow client still receives the batch that was read before.
