# K244: an older node accepted a derived token of a revoked parent

**Found by** an independent tester (a model), as a regression of the fix of K27: after a rollback, or if the older nodes were unreachable
when the token was derived. Segment URLs of that time also got 403 there.

**Cause.** Only reachable nodes counted as older peers, and the parent's ID was in a claim that they ignore.

**Fix.** A node counts with the release that it last announced. A derived token keeps the `jti` of its root, and has its own ID in `derived_jtis`.
Rejected: counting nodes that were never heard, with which any restart beside a dead node would issue permanent URLs.

**Tests.** `TestNodeOfAnEarlierReleaseIsAnOlderPeerEvenIfUnreachable`, `TestEarlierReleaseSeesTheRootIDInADerivedToken`.

**Cost.** Revoking the `jti` of a derived token by ID revokes its root; pass the token itself to revoke it alone.
