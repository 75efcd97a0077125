# K1065: `declare-lost` demanded `--accept-data-loss` for a loss that had been repaired (partly fixed)

**Found by** an independent tester (a model), four times in randomized runs with first-release nodes. One refusal named five sites.

**Cause.** Both earlier releases lack `Node.IsRepaired`, so every map that they write drops it. Upgraded nodes set it again only at a count of 0
under-replicated segments, which the next dead site prevents.

**Fix.** A repair is final, so a node remembers the marks that it has seen, and its check of a declaration uses them. **Still open:** a node that restarted after
the mark was dropped still refuses. That errs on the safe side, and ends with the upgrade.

**Test.** `TestRepairedLossNeedsNoFlagAfterAnEarlierReleaseDropsItsMark`, which drops the mark itself, and `TestKnownIssueRestartedNodeForgetsADroppedRepairMark`.
The randomized runs were not repeated. **Cost:** none.

**Closed:** nodes of releases 1 and 2 are now refused, and the code and tests for mixed clusters are deleted; see [the release gate](../release-gate.md).
