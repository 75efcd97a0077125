# K20: a reboot while a site is down blocks streams

Partly fixed; the rest has no safe fix. **Found by** the developers ([restart witness](../restart-witness.md)); an independent tester (a model) reproduced it. With four of
five sites ready, 0 of 10 streams resumed or could be read for 30 s.

**Cause.** A rebooted node cannot show that its disk was not rolled back (S3, L5). With another replica down, too few replies are authoritative.

**Fixed routes.** In these the outage *followed* the reboot, so there was time to avoid the block.

| Route | Fix | Test |
|---|---|---|
| A takeover right after a crash placed its segment on the dead owner, and its node died before it rolled ([seed sensitivity](../seed-sensitivity.md)) | Placement avoids the site of an owner that has not answered the fence, unless that costs a region or a copy. Other replicas are not avoided, because the farthest is always late. | `TestSuccessorPlacesNoReplicaOnTheCrashedOwner` |
| A segment whose replicas had all rebooted stayed open for 20 s | Its inspection gets a tenth of `audit_delay`, so it is sealed within about 5 s. | `TestUnchosenSegmentSurvivesAnOutageSoonAfterAReboot` |

**Cost.** A slow but live previous owner may lose a copy to a farther node. After a restart of all nodes, an encoder that takes over 3 s may find its segment sealed.

**Why a segment must block.** It lists a, b and c, all hold 100 bytes, and a's links to all but b fail. Two executions follow:

1. a is cut off, and b reboots with its disk intact. The stream ends at 100.
2. a and b commit 100 more bytes. a is cut off, and b boots from a snapshot that precedes them. The stream ends at 200.

No reachable disk has a trace of the second append, so recovery must decide alike in both. Sealing at 100 discards acked bytes that a still
holds in the second, and nobody has 200 in the first. `TestRecoveryBlocksForBothARebootedAndARolledBackReplica` runs both: each blocks, and
resumes at its own offset once a returns. It does not compare the survivors' states. Only further evidence could tell them apart: acks from all three
replicas, a witness that outlives a reboot, or the encoder's own acked offset, which readers and new sessions lack.

That offset does not even suffice for the encoder's own resume. In the second execution a reader may have got 200 bytes, and the encoder
no ack beyond 100. A resume at 100 would break promises 2 and 3.

**Why a shard must block.** `TestShardBlocksForBothARebootedAndARolledBackAcceptor` is the same pair for three acceptors. It also requires that the
survivors' registers are equal in both executions, whose chosen records differ.

**Workaround.** Restore the site, or declare it lost.

`TestKnownIssueRebootWithOneSiteDownBlocksAStream` shows what remains in the simulator, and `TestKnownIssueRebootWithOneSiteDownBlocksStreams` on real processes.

## `sent_offset`

The highest offset that the encoder has sent bounds every commit, so a takeover could extend the longest reply to it with resent chunks. That was designed
before chunks stored their time, and is not built. A reader may have seen such a chunk, so its header must be equal too: `A-resend:noS4ResendLabels` in `protomodel`
shows the violation otherwise. A [rebuilt tail](../rebuilt-tails.md) takes each header from a replica, but here none has it. The epoch and attempt follow from the token. The time
does not, because T1 limits it by the old owner's estimate of the encoder's clock, which changes with any chunk.

The time would first have to be a function of the log, the chunk and a clock offset in the segment's record. That offset could not improve until the next roll, and an
encoder would have to keep the origin of its write clock across attempts.
