# K851: a node did not start without free inodes

**Found by** an independent tester (a model), beside [K813](k813-no-inodes.md). Other files had taken every inode. A restarted node
exited with "no space left on device", and started with all its data once they were removed. 39bfb1f does the same.

**Cause.** Opening a database creates a manifest, a marker and a log. The ballast file reserved blocks, but only one inode.

**Fix.** The ballast also has 32 empty files. The node starts with their inodes, and reports its disk as full until the other files are removed.
A real node started twice in a row that way, and ac7d09a still opened its directory.

**Limit.** As with the ballast's blocks, a program that keeps creating files can take the released inodes, and a start needs them again.

**Test.** `TestStoreOpensWithoutInodes`. **Cost.** 33 inodes.

The files have since [become the whole ballast](k1010-failed-sync-script.md).
