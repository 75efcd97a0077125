# K280: a restart made a stale bootstrap file valid

**Found by** an independent tester (a model). A replacement with the original `bootstrap` file restarted before it reached a peer.
`declare-lost` of the site with the only copy then needed no flag, and an acked stream was `not_found`.

**Cause.** The store recorded the file's effect, but only the first boot could revoke it.

**Fix.** The store also records that it has never registered an incarnation. Until it has, any boot revokes the file when a peer knows
one. A registration is sent only after pending writes are synced, so that a power loss cannot make a new node look like a replacement.

**Tests.** `TestEarlierDiskIsDetectedAfterARestart`, `TestNewClusterStartsAfterAPowerLossAtAnyTime`. **Cost:** each round of a
registration may wait for one sync.
