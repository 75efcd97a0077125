# K244: an older node accepted a derived token of a revoked parent

**Found by** an independent tester (a model), as a regression of the fix of K27: after a rollback, or if the older nodes were unreachable
when the token was derived. Segment URLs of that time also got 403 there.

**Cause.** Only reachable nodes counted as older peers, and the parent's ID was in a claim that they ignore.

**Fix.** A node counts with the release that it last announced. A derived token keeps the `jti` of its root, and has its own ID in `derived_jtis`.
Rejected: counting nodes that were never heard, with which any restart beside a dead node would issue permanent URLs.

**Tests.** `TestNodeOfAnEarlierReleaseIsAnOlderPeerEvenIfUnreachable`, `TestEarlierReleaseSeesTheRootIDInADerivedToken`.

**Cost.** Revoking the `jti` of a derived token by ID revokes its root; pass the token itself to revoke it alone.

## The shared `jti` revoked an ancestor

**Found by** a tester (a model). Revoking a derived token by its `jti` revoked the root, which can be an operator's token. The fifth of a chain reused the ID of the fourth.

**Fix.** From the minimum release 5 on, a derived token has its own `jti`, and its ancestors in `parent_jtis`. Below it the format is unchanged, since a node of release 4 would ignore that claim,
and so the root's revocation. A fifth derivation is refused. **Test.** `auth.TestRevocationReachesDescendantsAndNoAncestor`. **Limit.** Tokens that were derived earlier keep the root's `jti`.
