# K45: the last acked chunk of a dead owner was read late

**Found by** the developers ([lease expiry](lease-expiry.md)); an independent tester (a model) reproduced it. With 120 ms between
sites and an owner that dies right after an ack, 4 of 1,920 read lags exceeded 3 s (at most 3.59 s, median 1.77 s).

**Cause.** The nodes of all readers seal at the same moment, each with a random epoch out of 16. If two drew the highest, they split its
promises and backed off for up to 1 s, while the others had already yielded. A second collision then exceeded the 3 s.

**Fix.** A competing proposer takes the next epoch that equals its index in the map, modulo the node count. A wider random range would only make ties rarer.

| Longest lag | Before | After |
|---|---|---|
| Simulator | 3.7 s in 600 seeds | Below 2.6 s in 6,000 |
| The tester's script | 3.40 s in 960 reads | 2.05 s in 2,352 |

**Test.** `TestCompetingSealsKeepTheReadLag`. **Cost.** Such a takeover raises the epoch by up to the node count, not by up to 16.

**Still open.** With three more requests on each reader's node, 14 of 2,000 simulated seeds exceed 3 s (at most 3.17 s; [K531](k531-local-seals-share-an-epoch.md)
has a trace). In all 14 the followers had the chunk in time, and one or two of the other requests were late to resolve the record.
`TestKnownIssueConcurrentRequestsExceedTheReadLag` shows it. It only reports its outcome, because any change to the simulator's random sequence moves the failing seeds.
