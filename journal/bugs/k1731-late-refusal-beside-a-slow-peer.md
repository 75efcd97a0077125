# K1731: a node without a quorum refused after 3.5 s

**Found by:** a tester (a model), who slowed one of three nodes, and then withheld all that another one sent. No release has it.

**Symptom:** `no_quorum` came up to 3.5 s after the Hello, instead of 1.5 s.

**Cause:** A delayed peer's own requests counted as evidence that its reply was queued (d377db22), but they also cross a link that works in one direction.
A similar mistake is in 0.4 too: late replies of other nodes extended the wait for a dead replica, to 2.3 s in the workload of [K1730](k1730-blocked-resumes-delay-others.md).

**Fix:** Only replies give a peer a margin of its own, and an unreachable peer has no margin at all. The slowest refusals in the two workloads took 1.51 and 1.70 s.

**Tests:** `TestTakeoverRefusesInTimeBesideADelayedReplicaThatOnlySends` and `TestLateRepliesOfOtherNodesDelayNoRefusal` in internal/core/flow. The first replaces two tests that required the longer wait.

**Cost:** If a needed peer's replies stop for over 1.5 s with no late one before, the takeover is refused, and the encoder retries. Before d377db22, a storm of 5,000 streams on four CPUs had 70 such refusals.
