# K1125: commits during the resend of a direct session did not count as progress

**Found by** an independent tester (a model), in a test of [K1063](k1063-end-during-a-stall.md)'s fix. A session with more than 2 MiB to resend discarded
its input 120 s after it was detached, although it had committed some since. If the resend took over 130 s, an end succeeded and discarded the rest.

**Cause.** `acquireLease` blocks in `Write` while the connection's window is full, and read the committed offset only before and after the whole resend.
If the lease was lost meanwhile, it did not read it at all.

**Fix.** It reads that offset after each chunk, and releases the committed chunks when the connection closes.

**Tests.** `TestDetachedSessionRestartsItsTimeoutAtEachCommit` and `TestEndIsRefusedWhileALongResendIsBeingCommitted`. **Cost:** one more lock per resent chunk.
