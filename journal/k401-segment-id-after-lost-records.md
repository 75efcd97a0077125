# K401: a stream whose record was lost repeated its segment IDs

**Found by** an independent tester (a model), also in 39bfb1f. After the "Lost records" runbook, a new broadcast under the same name was read
with bytes of the lost one. After a restart its log grew by those bytes, or lost acked ones.

**Cause.** Epochs start again with the record, and a segment's ID is its epoch and version. The replicas still had chunks under those IDs.

**Fix.** A node on which an operator accepts a loss sets a minimum epoch from its clock. That is stored and spreads with the map. Acceptors
promise nothing below it, and proposers start above it.

| Other option | Why not |
|---|---|
| A replica refuses an ID that its disk has | A disk read before each first append, and it misses the archive and the later targets of repair. |
| Every stream starts at the clock | It changes the epochs of all clusters. |

**Tests.** `TestEpochOfALostRecordIsNotPromisedAgain`, `TestTakeoverAfterAnAcceptedLossSkipsTheLostEpochs`.

**Cost.** Such a cluster has epochs of 13 digits. Earlier releases ignore the minimum. If every node loses its registers and has a `bootstrap` file
at its very next start, that counts as a new cluster, and sets none.

**Still open.** In that case a read returns bytes of the lost broadcast: `k401_bootstrap_repeats_segment_ids.py` under `e2e/knownissues` showed it
in 3 of 3 runs. Its control, which passes, is the workaround: start the nodes once without the file.
