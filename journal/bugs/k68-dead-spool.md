# K68: the agent kept running with a dead spool

**Found by:** an independent tester (a model).

**Symptom:** After one spool error the agent failed every later encoder, stored nothing, and exited with status 0.

**Cause:** The spool kept its write error for good, but `WriteChunk` only returned it, and the agent dropped only that
encoder.

**Fix:** A write no longer fails: the publisher continues from memory and retries the disk (K2). If it cannot even
record that, it stops, which ends the agent with status 1.

**Tests:** `TestBroadcastContinuesFromMemoryAndIsSpooledAgain`, `TestDiskThatRecordsNoBypassStopsThePublisher`.

**Cost:** None.
