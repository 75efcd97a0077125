# K1426: a node without a shard trusts a witness that missed a boot (open)

**Found** while writing the tests of [K1420](k1420-earlier-data-directory.md), in the simulator.

**Cause.** Rule W5 finds a missed boot by an incarnation, which only an acceptor has. It takes a node that is an acceptor of no shard, a run with another runtime directory, a return to the
earlier disk without a reboot, and a restart of every peer that heard that run. The disk then counts as confirmed, and may skip its audit. A changed `data_directory` alone is detected.

An acceptor is affected too if that run could not catch up. An open segment of that run [shows it](k1431-missed-boot-without-incarnation.md) to `declare-lost`, unless `unread` is waived.

**Options.** An audit at every start of such a node would close it, but a process restart is promised to cause none. An incarnation for every node needs a new register.

**Test.** `TestKnownIssueNodeWithoutAShardTrustsAWitnessThatMissedABoot`.
