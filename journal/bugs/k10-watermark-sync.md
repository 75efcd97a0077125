# K10: the spool's watermark was never synced

**Found by:** a review of the project (by a model).

**Symptom:** After a power loss, a chunk file that was truncated above the old watermark looked like a shorter
recording.

**Cause:** The watermark was written after each sync of the chunks, and left to the kernel's writeback.

**Fix:** It is synced before the chunks count as synced. `WriteChunk` still returns before that, as documented: no node
has seen those chunks, `Sync` waits for them, and a live input cannot be told either way.

**Tests:** `TestPowerLossErasesNeitherAcksNorTheEvidenceOfATruncation`.

**Cost:** With a spool, each group commit has two syncs instead of one, so a chunk is sent one to two syncs later. The
throughput of the group commit does not depend on that.
