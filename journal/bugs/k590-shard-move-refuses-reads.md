# K590: a shard move refused reads of a healthy cluster

**Found by** an independent tester (a model). During `cluster drain`, 15 of 6,316 reads got a retryable `no_quorum` after about 0.2 s,
and about 35 more after 1 s.

| Cause | Fix |
|---|---|
| An undecided majority shortened a round's deadline to `stragglerTimeout`. A redirect, or L6, then discarded replies and kept that deadline. | That deadline applies only while the round has a majority. A redirected round gets a whole `RoundTimeout`. |
| At round trips of 120 ms, the handover of a busy shard outlasts `RoundTimeout`. | A new member answers a retransmission with the notice of a slow disk, as long as a majority of the old group still replies to it. |

A longer deadline for every round of a moving shard was rejected: a node without a quorum would refuse after 8 s, not 1.5 s.

**Tests.** `TestRedirectedRoundDoesNotKeepItsStragglerTimeout`, `TestRoundOutlastsASlowHandover`,
`TestRoundDoesNotAwaitAHandoverWithoutAMajority`. The tester's script had no refusal of either kind in 6,349 reads.

**Cost.** A handover repeats its report requests every 200 ms until it has merged a source.
