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

**Cost.** Such a cluster has epochs of 13 digits. Earlier releases ignore the minimum.

**A second case.** If every node lost its registers and had a `bootstrap` file at its very next start, that counted as a new cluster, which sets no minimum.
On real processes a read returned bytes of the lost broadcast in 3 of 3 runs. Now a node that bootstraps an empty register store while it has chunk
files sets the minimum too: 0 of 3. Tests: `TestBootstrapSkipsTheLostEpochsIfADiskHasChunks`, `TestBootstrapWithEarlierChunksSkipsTheLostEpochs`.
Cost: one node with lost registers and a stale `bootstrap` file also gives its cluster epochs of 13 digits.

**Limit** (from the code, no test). If no starting node has chunk files, nothing distinguishes the cluster from a new one, although the archive or a stopped node
may have chunks. To set the minimum then, start the nodes once without the file. Attempts with one stopped holder among 3, 5 and 7 nodes did not get as far
as a second broadcast, because the others did not serve without it. The case of the archive was not tried.
