# K248: `declare-lost` did not finish during an upgrade from the first release

**Found by** an independent tester (a model). With one surviving node on 42c205a, the command never exited.

**Cause.** The fix of K140 needs a scan of every shard. A node of the first release scans none, but was chosen as a coordinator.

**Fix.** While a lost node is unrepaired, upgraded acceptors coordinate those shards, and the count for that node needs no reply from
the first release. A scan still asks such a node for each of its copies. Counting references instead was rejected, because that is K140.

**Test.** `TestLossIsMarkedRepairedDuringAnUpgradeFromTheFirstRelease`. **Cost:** the upgraded nodes scan more shards meanwhile.
**Limit:** a shard without any upgraded acceptor still delays the exit, though not the repair. The progress line says so.

`TestKnownIssueDeclarationAwaitsAShardWithoutAnUpgradedAcceptor` shows what remains.
It has no safe fix in the existing scan, which reads the coordinator's own registers: only an acceptor has them, and the first release reports no count.
Leaving that shard out would report success with two copies, as in K140. `ScanQuorum` cannot supply the registers either: the first release does not know its
request. A scan over that release's `pageRequest` is possible, but needs a coordinator without local registers, and was not built. Upgrading one acceptor of that shard ends the wait.
