# K103: a node that was cut off kept serving a deleted stream

**Found by** an independent tester (a model): a reply was still open 35 s after the deletion.

**Cause.** A node took its record for recent while it had a follower, and each following read kept that follower alive.

**Fix.** The record expires 5 s after its last confirmation: a quorum read, or a chunk that its open segment committed. A quorum read
for every followed stream would have cost one round per stream and node every 2.5 s.

**Test.** `TestIsolatedNodeStopsServingItsCopy`. **Cost:** none while chunks arrive.
