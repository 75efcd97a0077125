# K1090: a crash just after a new chunk file is opened counted as a loss

**Found by** an independent tester (a model), on real processes, in a review of the [fix of K400](k400-stale-peers-confirm-a-rollback.md).

**Symptom.** A node is killed within some 20 ms after it has started a chunk file, and restarts on its intact disk. It asks for an audit. If another site
is dead, the audit cannot end, and `declare-lost` needs `--accept-data-loss`. Every acked byte is readable. It showed in 2 of 9 kills 2 to 40 ms after
the file appeared, and in 3 of 3 with a slow index sync. A kill 3 s later passes.

**Cause.** Only the index stores where a closed file ends, and appends to the next file do not wait for its flush. After a crash during that flush,
start-up can vouch only for the closed file, and the witnessed position lies in the next one. Before the witness held positions, this also needed
the once-a-second write of the position to fall within the flush.

**Fix.** Before it creates the next file, the writer creates an empty file whose name has the closed file's end. The directory sync of the new
chunk file makes both durable, so it costs no sync. It is removed after the flush. Start-up passes from a file to the next only if the intact
records reach that end. A missing marker gives the earlier, safe result. 3028b0d ignores the name, so it needs no release gate.

| Option | Cost |
|---|---|
| Appends wait for the flush | A pause of all acks every 128 MiB, on all replicas at about the same time. |
| Report no position in the new file until the flush ends | The loss of that file, or a rollback, can go undetected. |
| Take the closed file's length for its end | Its truncation can go undetected. |
| Store the end in a trailer, or in the content of a separate file | A new format, and another sync for each file. |
| A second slot in the witness | It covers one closed file, whereas a slow flush can span several. The witness and the store's interface would both change. |

**Tests.** `TestCrashDuringTheIndexFlushOfANewChunkFileReportsOnlyRealLosses`, `TestEndMarkerIsRemovedAfterTheIndexFlush`.
