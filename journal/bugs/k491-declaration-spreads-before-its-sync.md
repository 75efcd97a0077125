# K491: a declaration spread before its coordinator had synced it

**Found by** a developer (a model) who wrote the protocol model of [K137](k137-concurrent-declarations.md). `D:noLossSync` is the old rule, and
fails in 12 steps. It was not shown on real processes: it needs a power loss during one sync, and a partition.

**Symptom.** A coordinator applied a declaration, told one peer, and lost power. After its restart it reported no such declaration, so the
others deleted their pending entries. While that peer was cut off, a conflicting declaration passed, and both took effect later.

**Cause.** Map notices do not wait for the sync, unlike replies.

**Fix.** The coordinator syncs the lost nodes before it applies them, and reports the declaration as running until then. Delaying only
the first notice was rejected: gossip and map proposals would still carry it.

**Test.** `TestDeclarationThatHasSpreadSurvivesACrashOfItsCoordinator`, and model D. **Cost.** The declaration spreads one sync later.
