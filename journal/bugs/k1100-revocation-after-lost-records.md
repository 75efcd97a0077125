# K1100: a revocation after "Lost records" was confirmed and ignored

**Found by** an independent tester (a model). The acceptors of the revocation list lost their disks and followed the runbook, and a fourth node kept its copy.
`baton token revoke` then exited 0, and every node kept accepting the token.

**Cause.** The register started again at version 0, while the copies had version 5. They ignored the new version 1 as old, and confirmed their own.

**Fix.** A register that lacks a version which was chosen before the read, or has other content under it, has been lost: nothing else allows that.
A revocation and the periodic read then write the union of the register and the copy, under a version above both. That also restores earlier revocations.
A lost overflow page, which no node without a copy could ever verify, is written again in the same way.

**Tests.** `TestRevocationAppliesAfterTheRegisterWasLost`, `TestReturningCopyIsMergedWithTheRegisterThatReplacedIt`, `TestListIsFreshAgainAfterAnOverflowPageWasLost`.

**Cost.** None without a loss. A merged page may have twice the usual number of entries until they expire.

**Limits.** A copy that returns after the register has passed its version is replaced, so its revocations are undone, as the runbook says.
A node compares an overflow page with its register only when the root names a later version, or when it writes that page.
