# K1412: readable quarantined registers were not restored while a peer was dead

**Found by** a tester (a model). One node was dead, and another could not read its registers for 3 s of its start. `declare-lost` with
an accepted loss then let it catch up from the third alone and delete its intact registers, which lost a stream.

**Cause.** A node restored them only if its peers answered as empty, not while it awaited one.

**Fix.** It also restores them while it has caught up in no shard, and so has cast no vote.

**Test.** `TestQuarantinedRegistersAreRestoredWhileAPeerIsDown` in e2e. **Cost:** none.

## Still open, as K1414

The start with empty registers overwrites the witness, so the restored node is as after a reboot: with three nodes, it awaits the dead peer
or its declaration. A start that leaves the witness unchanged until its first vote would avoid that, but changes W1 and needs the model.

A node that has caught up in some shards does not restore, since that would drop its votes there. An accepted loss then still deletes the
quarantine. A fix must merge both databases by shard.

By reading: a start that cannot read its registers keeps an earlier quarantine in their place, although they may be newer, as after a rollback to 0.4.

`TestKnownIssueRestoredRegistersAwaitADeadPeer` shows the wait.
