# K851: a node does not start without free inodes (open)

**Found by** an independent tester (a model), beside [K813](k813-no-inodes.md). Other files had taken every inode. A restarted node
exited with "no space left on device", and started with all its data once they were removed. 39bfb1f does the same.

**Cause.** Opening a database creates a manifest, a marker and a log. The ballast file reserves blocks, but only one inode.

**Not tried.** Empty ballast files would allow the start. The databases would need further inodes soon after it, so the operator has to remove
the other files in either case.

**Test.** `TestKnownIssueStoreDoesNotOpenWithoutInodes`.
