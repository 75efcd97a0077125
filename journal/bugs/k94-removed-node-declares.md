# K94: a removed node accepted `declare-lost`

**Found by** an independent tester (a model). The command exited 0 and nothing happened, until a new node took the declaration from the
removed one and expelled a healthy member.

**Cause.** A declaration needed no peer. A removed node never learns of its removal, and is active in the initial map.

**Fix.** A declaration needs replies from a majority (k137-concurrent-declarations.md), which a removed node cannot get. The error
is retryable, so the client uses its next server. For declarations that an earlier release has stored, a node takes them only from
a sender with its own map version, and only if it is in that map itself.

**Test.** `TestRemovedNodeDeclaresNothing`. **Cost:** one more exchange if two nodes' maps differ.
