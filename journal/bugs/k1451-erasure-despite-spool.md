# K1451: `can-erase` and a removal approved a disk with the only copy of direct input

**Found by** a tester (a model). 58 of 125 frames were only in `direct-input/` of a node that was stopped without a quorum, or removed during an upgrade.

**Cause.** Both checks counted only segments and registers.

**Fix.** Heartbeats say whether a node has a direct session or a spool. A connected session counts, because a partitioned node cannot report its spool. The stream's record
would not do: it forgets that node at the next takeover. `can-erase` asks every node for the last heartbeat. An acceptor adds one to its count of a draining node's
segments, so the reconciler of 0.4 waits too. `declare-lost` does not wait, since every node that dies with an encoder would need a waiver.

**Tests.** `TestEraseIsRefusedUntilTheNodeReportsNoDirectInput`, `TestRemovalWaitsForDirectInput`, `TestDetachedInputOutlastsARestart`.
The tester's script for the removal expected the commands to return, so it ran with a timeout as their refusal.

**Cost.** A node pings all peers when it gets its first direct session or loses its last. A SIGTERM takes up to 0.5 s longer, but no longer waits for a spool that needs release 5.

**Limits.** If every peer restarts after the node has stopped, they forget its input. They also miss a first session that begins less than 250 ms before a partition.
