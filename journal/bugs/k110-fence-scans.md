# K110: fence scans piled up after two restarts

**Found by** an independent tester (a model): 358 of 400 streams stayed blocked.

**Cause.** Each fence of a restarted replica scanned the whole segment, and each retransmission queued another scan.

**Fix.** Equal fences share one scan. The result of a slow one is kept for the retries of the takeovers that timed out, and is no older than a delayed reply could be.

**Test.** `TestConcurrentFencesShareOneScan`. **Cost.** None.
