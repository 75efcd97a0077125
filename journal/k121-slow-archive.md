# K121: reads of a slow archive stalled or cut off other reads

**Found by** an independent tester (a model): eight viewers of a silent store made the 2 s segments of a live stream take 3.6 s. One replay of 520 segments cut off other downloads from a healthy store.

**Cause.** Archive fetches shared the node's window with those from replicas. In the archive, header scans shared one queue with reads,
and the 10 s timeout included the wait in it.

**Fix.** Archive fetches have their own window. Scans use at most 24 of the 32 slots. A read fails when the store has sent nothing to any read
for 5 s, not because it has queued. Until a probe gets an answer, later reads fail within 0.5 s, so they hold none of the budgets of HLS.

**Tests.** `TestHeaderScansNeitherTimeOutInTheQueueNorDelayReads`, `TestReadsFailEarlyWhileTheStoreIsSilent`, `TestArchiveFetchesDoNotFillTheWindowOfReplicas`.

**Cost.** A store that needs over 5 s for its first byte is unreadable; the limit was 10 s for a read of up to four requests.
