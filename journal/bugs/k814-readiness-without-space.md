# K814: `/readyz` counted the vote of a disk without any space

**Found by** an independent tester (a model). With one node lost and another at zero space, all nodes were ready while 29 of 52 streams got `no_quorum`.
That case is still ready, by the rule that most shards suffice: 126 of 256 lack a majority. With two of five nodes dead and a third at zero space,
all 52 reads failed, and the nodes were ready too. They now reply 503.

**Cause.** A register write waits for space between system calls, which the stall detector does not see. The node advertised that it votes.

**Fix.** While a database write waits for space, the node advertises that it does not vote. Treating it as stalled was rejected:
a stalled disk also stops serving its copies to repair.

**Tests.** `TestReadinessCountsNoVoteOfADiskThatWaitsForSpace`, in the simulated world, and `TestRegisterWriteThatWaitsForSpaceIsReported`.
**Cost:** after 5 s its shards get another repair coordinator.
