# K1110: `declare-lost` counts the lost copies of an earlier release's node (open)

**Found by** a tester of [K248](k248-declaration-during-upgrade.md)'s fix (a model). During an upgrade, a node of 42c205a or 39bfb1f lost its chunk file and kept its index.
`declare-lost` for another node then exited 0, although 20 of 20 segments had two copies. It does so without K248's fix too. With that node upgraded, all had three.

**Cause.** Such a node still has [K57](k57-lost-chunk-file.md): it answers an audit from its index.

**No fix was tried.** Other nodes would have to read each of its copies for every count. Its first start after the upgrade finds the loss, and the segments were then repaired.

**Test.** `k1110_lost_chunk_file_during_upgrade.py` in `TestKnownIssueScripts`, with 42c205a. The simulator runs only the current audit.

**Closed:** nodes of releases 1 and 2 are now refused, and the code and tests for mixed clusters are deleted; see [the release gate](../release-gate.md).
