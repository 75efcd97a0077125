# K1104: after "Lost records", a reset returned a key that had been revoked

**Found by** an independent tester (a model). The loss of those records is outside the fault model.

**Cause.** A key is a signature of a name and a generation, and a lost generation starts again at 1.

**Tried.** Starting at the minimum epoch was undone: two nodes with different minimums revoked each other's first key.

**Fix (G5).** A new generation is at least the time in Unix milliseconds. The register keeps a stored generation that reaches the caller's minimum, so concurrent issuers and
repeated resets agree. The caller reads the clock, not the register's update: a deletion stores the same generation in the record and the register. Otherwise the
record would not refuse a delayed reset of the deleted key, which would end a later publisher (`TestDelayedKeyResetSparesAPublisherThatFollowsADeletion`).

**Epochs.** Erased nodes that shared no shard with a survivor could also repeat lost epochs. Every bootstrap now starts them at the clock. That deletes the evidence
by which a node guessed whether its cluster was new ([K401](k401-segment-id-after-lost-records.md)): chunk files, a listing of the archive, later maps and unknown incarnations.
A `Hello` counts its attempts from the minimum, so a later attempt of a new stream still wins its first `Prepare`.

**What assumed small numbers.** Both have 41 bits until 2039, and JavaScript is exact up to 53. A key has 34 characters; an SRT stream ID allows 512. 3028b0d parses any generation, and its reset adds 1.
The simulator's oracle and the promise check counted generations from 1, and now use their order. Even seeds of the simulator start epochs at the clock; odd ones and scripts stand for older clusters.

**Tests.** `TestKeyAfterLostRecordsRepeatsNoGeneration`, `TestConcurrentIssuersReturnTheSameKey`, `TestErasedClusterStartsItsEpochsAtTheClock`.

**Limit.** A lost reset is part of the accepted loss. **Cost.** Numbers of 13 digits, and 8 more bytes for each epoch in a record or message.

## A returning copy lost to a higher version

**Found by** a review of the fix of K1100. After lost records, three new revocations gave the register a higher version than a returning node's copy of two, which the node then replaced.

**Fix.** No successor of a page lacks an unexpired entry, so a node merges its copy into any version that does, and applies none without a quorum.
**Test.** `revocation.TestReturningCopyIsMergedWithTheRegisterThatReplacedIt`, with 3 and 4 new entries. **Cost.** Each read of a page compares its entries. **Limit.** A lost key reset has no copy, and stays lost.
