# K20: a reboot while a site is down blocks streams

Open. **Found by** the developers ([restart witness](restart-witness.md)); an independent tester (a model) reproduced it. With four of
five sites ready, 0 of 10 streams resumed or could be read for 30 s.

**Cause.** A rebooted node cannot show that its disk was not rolled back (S3, L5). With another replica down, too few replies are authoritative.

**A further route.** A takeover right after a crash can place its segment on the dead node, and rolls away at a later, jittered placement
check. If the successor dies first, the segment is blocked although the first node has rebooted. See [seed sensitivity](seed-sensitivity.md).

**Why a segment must block.** It lists a, b and c, all hold 100 bytes, and a's links to all but b fail. Two executions follow:

1. a is cut off, and b reboots with its disk intact. The stream ends at 100.
2. a and b commit 100 more bytes. a is cut off, and b boots from a snapshot that precedes them. The stream ends at 200.

No reachable disk has a trace of the second append, so recovery must decide alike in both. Sealing at 100 discards acked bytes that a still
holds in the second, and nobody has 200 in the first. `TestRecoveryBlocksForBothARebootedAndARolledBackReplica` runs both: each blocks, and
resumes at its own offset once a returns. It does not compare the survivors' states. Only further evidence could tell them apart: acks from all three
replicas, a witness that outlives a reboot, or the encoder's own acked offset, which readers and new sessions lack.

**Not tried**, for lack of time: using that offset for the encoder's own resume, or excluding from the placement a node that has
not answered the fence. The pair does not show that the two routes of the known-issue tests are unavoidable.

**Tests.** `TestKnownIssueUnchosenSegmentSurvivesAnOutageAfterAReboot`, `TestKnownIssueSuccessorDiesBeforeItReplacesARebootedReplica`.
**Workaround.** Restore the site, or declare it lost.

`e2e/knownissues/testdata/record/k20_reboot_with_one_site_down_blocks_streams.py` shows what remains.
