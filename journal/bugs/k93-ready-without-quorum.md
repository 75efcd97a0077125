# K93: `/readyz` succeeded without a quorum

**Found by** an independent tester (a model). With one of three sites down and another rebooted, the third was ready and refused every stream.

**Cause.** Readiness counted the acceptors that answer heartbeats, whether or not they vote.

**Fix.** It excludes those whose heartbeat says that they are catching up. It still requires a majority in most shards, not in all,
so that one blocked shard does not take every node out of DNS.

**Test.** `TestLostSiteIsDeclaredWithoutQuorumAndReplaced`. **Cost:** after a cold start, readiness follows up to one heartbeat later.
