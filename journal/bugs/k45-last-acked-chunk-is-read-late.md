# K45: the last acked chunk of a dead owner was read late

**Found by** the developers ([lease expiry](../lease-expiry.md)); an independent tester (a model) reproduced it. With 120 ms between
sites and an owner that dies right after an ack, 4 of 1,920 read lags exceeded 3 s (at most 3.59 s, median 1.77 s).

**Cause.** The nodes of all readers seal at the same moment, each with a random epoch out of 16. If two drew the highest, they split its
promises and backed off for up to 1 s, while the others had already yielded. A second collision then exceeded the 3 s.

**Fix.** A competing proposer takes the next epoch that equals its index in the map, modulo the node count. A wider random range would only make ties rarer.

| Longest lag | Before | After |
|---|---|---|
| Simulator | 3.7 s in 600 seeds | Below 2.6 s in 6,000 |
| The tester's script | 3.40 s in 960 reads | 2.05 s in 2,352 |

**Test.** `TestCompetingSealsKeepTheReadLag`. **Cost.** Such a takeover raises the epoch by up to the node count, not by up to 16.

**Concurrent requests.** With three more on each reader's node, 14 of 2,000 simulated seeds still exceeded 3 s (at most 3.17 s), for two reasons. A probe of an unconfirmed record
awaited the dead owner for 0.8 s, even after the seal. And the last of a node's tied seals backed off for up to 1 s, because the others had already failed.
A probe now ends once a replica reports the seal, or only an unreachable owner is missing. A seal yields to a local one that had its epoch at its start.
Changing only the probe left 8 of 5,000 seeds; with both changes the longest takes 2.64 s. `TestConcurrentRequestsKeepTheReadLag` runs the same 2,000.

**One seal per node.** When followers began to tick every 50 ms, their snapshots coincided with the other requests more often, and 2 of those 2,000 seeds took 3.07 s.
Three seals of one node had split the promises of their common epoch. A resolution now waits for a local seal that had not ended when it read the record, and reads again.
Waiting only for a running one left 1 seed at 3.15 s: a later seal reused the epoch of a finished one, and backed off. The longest of 4,000 seeds now takes 2.66 s, and the median fell from 1.96 to 1.82 s.

**Open again, by 30 ms:** with the new load policy, the script on real processes had 2 of 320 and 2 of 640 reads above 3 s on a busy host, both times with a
maximum of 3.03 s and a median of 2.05. The simulator's tests pass. The cause was not traced, and no test in this repository shows it.
On a quiet host all 2,560 reads passed, with a maximum of 2.40 s.
