# K121: reads of a slow archive stalled or cut off other reads

**Found by** an independent tester (a model): eight viewers of a silent store made the 2 s segments of a live stream take 3.6 s. One replay of 520 segments cut off other downloads from a healthy store.

**Cause.** Archive fetches shared the node's window with those from replicas. In the archive, header scans shared one queue with reads,
and the 10 s timeout included the wait in it.

**Fix.** Archive fetches have their own window. Scans use at most 24 of the 32 slots. A read fails when the store has sent nothing to any read
for 5 s, not because it has queued. Until a probe gets an answer, later reads fail within 0.5 s, so they hold none of the budgets of HLS.

**Tests.** `TestHeaderScansNeitherTimeOutInTheQueueNorDelayReads`, `TestReadsFailEarlyWhileTheStoreIsSilent`, `TestArchiveFetchesDoNotFillTheWindowOfReplicas`.

**Cost.** A store that needs over 5 s for its first byte is unreadable; the limit was 10 s for a read of up to four requests.

## A first replay failed although its scan advanced

The script's replay of 520 segments got 503 after 21 to 26 s, on 3028b0d too, and a retry succeeded. A build attempt and each shared scan have a timeout of 20 s.
A scan starts after its attempt, so the next attempt joined it just before its timeout, failed with it, and counted as having made no progress.

**Fix.** A caller repeats a scan that it only joined if that scan times out. The request now gets 200, after 44 s on a loaded host.
**Test.** `TestFirstReplayOutlivesTheScansOfItsPreviousAttempt`.

The probe for MPEG-TS reads the start of each session. That doubles the archive requests of such a first replay, from 1,584 to 3,294.
