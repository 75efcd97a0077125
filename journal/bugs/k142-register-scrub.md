# K142: latent corruption of registers

**Found by** an independent tester (a model). One acceptor had missed records, a second had flipped bits, and then the third lost its disk.
120 of 120 streams were 404.

**Causes and fixes.**

| Cause | Fix | Test |
|---|---|---|
| Nothing read cold register tables | A scrub verifies them every minute, at 4 MiB/s, past the block cache | `TestScrubFindsCorruptionInACachedRegisterTable` |
| A round ends at a majority, and only a shard's coordinator merged later | Every voter merges values by digest every 15 s, and after a new connection | `TestAcceptorGetsTheRecordsThatItMissed` |
| Two empty members completed L5 | They report the shard as lost (k61-second-cluster.md) | `TestGroupWithoutAnIntactMajorityDoesNotAnswer` |

Merging only after a partition was rejected, because a lost message or a one-way cut leaves no such event.

**Cost.** One request per pair of acceptors every 15 s if their shards are equal, and up to 4 MiB/s of reads. The scrub does not
cover Pebble's current log, at most about 1 MiB, whose records the other acceptors now have too.
