# K148: `can-erase` answered from a stale scan

Found by an independent tester (a model).

**Symptom.** A stopped node ran for 5 s and stored streams. It was then approved, although 3 of 3 streams had only one other copy.

**Cause.** A scan counted as current whenever the nodes' conditions equaled those at its start.

**Fix.** A scan that took a node for absent or inactive is discarded for good when that node returns, has a new boot or changes
state. Scanning for each request was rejected, since `--wait` polls.

**Tests.** `TestEraseCheckUsesNoScanFromBeforeTheLastRunOfTheNode`, and a mutant.

**Cost.** One more scan after a short run of a node.
