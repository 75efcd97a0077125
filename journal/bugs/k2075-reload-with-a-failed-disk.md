# K2075: a node with a failed disk refused a reload, and kept a retired signing key

**Found by** a tester (a model), who shut down the node's XFS and rotated the key. The node served a stream to a token of the retired key. No release had the bug.

**Cause.** Two new guards read the data directory, and took its I/O error for a fault of the new files: the node's check of their cluster, and the `baton config check` in `install-files`.

**Fix.** The node keeps its cluster IDs in memory, and reads the directory only if none matches. `install-files` accepts an error of the disk if the installed files get the same one.
It matches the error's text, since the installed executable may be 0.4. `systemctl reload` still reports that the node would not start, after the node has loaded the files.

**Tests.** `TestReloadChecksTheClusterWithoutTheDataDirectory` and `TestPlaybooksRefuseWithoutAChange`. **Cost:** none.
