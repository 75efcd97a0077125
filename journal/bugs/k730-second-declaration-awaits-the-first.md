# K730: a second declaration waited for a repair that waited for it

**Found by** the simulator (39 of 5,000 seeds), once its operator could set `--accept-data-loss` only where waiting cannot help.

**Symptom.** A second site died before the first one's loss was marked as repaired. Its `declare-lost` advised waiting for the first
command, which never exited, although repair had given every segment two other copies.

**Cause.** A loss counts as repaired only once every acceptor replies and no segment lacks a copy. The undeclared site prevents both.

**Fix.** A declaration first runs the check of `can-erase`. If that passes, no segment or register depends on the nodes, so the state
of other sites requires no flag.

**Test.** `TestSecondDeclarationNeedsNoFlagOnceNothingDependsOnItsNode`. **Cost.** One more round trip per declaration.

**The simulated operator** still sets the flag if a shard move, a catch-up or an open segment awaits the destroyed node, and another site has lost a disk
or rebooted. The survivors cannot know there whether the destroyed node had the only copy, so the refusal is right. The oracle allows no loss.
