# K1010, K1012: the script for K60 failed in its setup

**Found by** reruns of that script (by a model). It measures a sparse ext4 image, syncs, forbids new blocks, and expects exactly one data write to fail.
It mostly exited with 2. Three mechanisms were found, with `filefrag` and `debugfs`:

| Mechanism | Effect | Fix |
|---|---|---|
| K1010. ext4 serves a request for a power of two, like the ballast's 2,048 blocks, from the second block group, and continues all large files there. The chunk file got over four extents. | Those need an index block, which the script's own `sync` wrote after its measurement. | The ballast is 128 files of 64 KiB. ext4 allocates those apart from large files. |
| With preallocations of 16 MiB, the file's end lay in the image's first 48 MiB in about half of the attempts, on 39bfb1f too. | The journal failed instead of the data, and the filesystem became read-only. | None: the script makes up to four attempts. |
| K1012. After the failed sync, the node tried to store that it had lost data. The store refused, and the lease layer cleared the witness. | The next start counted as a reboot, and awaited the stopped site. | A write that never started, or a read with no write pending, keeps the witness. The store then has every write of that layer. |

Only K1012 affected users: it blocked shards after a failed disk and a restart during an outage.

**Tried and undone.** Preallocations of 8 MiB gave a usable layout in 99 of 100 replays, and 42 of 42 runs passed at their first attempt. But that size served only
this script, and doubled the `fallocate` calls of the data path. 4, 6 and 10 MiB were worse, as were faster growth, and one ballast file of any of eight sizes.

**Result.** 32 of 32 runs exit with 0. 39bfb1f shows K60 in 15 of 16, and fails the setup once.

**Tests.** `TestDiskFailureWithoutAPendingVoteKeepsTheWitness`, `TestBallastReplacesASingleFileWithSmallOnes`. No test asserts ext4's layout.

**Cost.** 128 inodes instead of 34.
