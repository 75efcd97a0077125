# K1700: a busy node refused Joins with `lease_lost`

**Found by:** a profile of a storm of small streams (by a model).

**Symptom:** A node with 2,000 takeovers refused 1,932 connections with `lease_lost`, although it lost no lease. A client that had already resumed and missed a heartbeat then ended its attempt.

**Cause:** An attempt was listed for Joins only after two events, `Start` and `RequestAdvice`. Its first connection was not read meanwhile, so the client dialed a Join. That waits 2 s for
the attempt, or not at all once its token shows a Resume, which could be sent between the two events.

**Fix:** Neither call waits for the loop. See [the event queue](../event-queue.md).

**Tests:** `TestAttemptIsListedWhileTheLoopIsBusy` and `TestOnlyChunksWaitForABusyLoop`.

**Cost:** None measured.
