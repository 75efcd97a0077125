# K785: a dead node stalled the removal of another, with an archive

**Found by** an independent tester (a model). With `survives_site_loss: false`, `cluster remove` waited for `repair.unreachable_timeout`.

**Cause.** A segment with two copies, on the dead and the draining node, got a third. Repair then counted two retained copies, and so
added none, but only one complete copy, and so dropped none.

**Fix.** An inactive replica that cannot be dropped is exchanged for a usable node. Dropping it at the first step was rejected: that leaves
one reachable copy.

**Test.** `TestDrainMovesOneOfTwoCopiesWhileTheOtherIsUnreachable`, in the simulated world. **Cost:** such a segment is copied twice.
