# K813: a disk without inodes kept getting segments

**Found by** an independent tester (a model). Its full flag toggled, and no metric or alert showed the cause.

**Cause.** A failed creation set the flag, and the next poll, which read only the free bytes, cleared it.

**Fix.** With under 64 free inodes the available space counts as 0, which also raises `BatonDiskFilling`. The databases keep those inodes.

**Tests.** `TestDiskWithoutInodesIsFull`, which needs user namespaces, and `TestOnlyAFilesystemWithAnInodeLimitLacksInodes`. **Cost:** a second `statfs` per check.
