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

**A third case.** If every disk was erased and the archive kept, nothing set the minimum. A reused name then repeated object names, and its upload
replaced the lost broadcast's object, which was the last copy. Reads were not affected, since they use only objects that the cluster has verified.
Now a bootstrapping node lists the archive, and sets the minimum if it finds a segment or gets no answer within 3 s.
Refusing to replace a different object was rejected, because that is how a corrupt one is repaired.
Test: `TestRebuiltClusterKeepsTheObjectsOfALostBroadcast`. Cost: a cluster that is created while its store is down starts 3 s later, with epochs of 13 digits.

**Limit.** A prefix that is configured only after the bootstrap is not listed. The documentation requires a new prefix for every cluster.

**A fourth case** is [K1051](k1051-running-node-keeps-a-lost-broadcast.md).

**Since [K1104](k1104-key-generation-after-lost-records.md)** every bootstrap sets the minimum, and the checks of the second to fourth cases for earlier data are deleted.
