# Segments without a copy, and reading from a declared node

**Problem.** After a wrong declaration the bytes were still on a disk, but every node refused its connections. And `declare-lost` did not say so: with a wiped and a
short replica it still printed "1 segment copies to move" after 180 s (found by a tester, a model). With three sites it named nothing, since shards never moved.

## Naming

| Option | Result |
|---|---|
| Name every segment without a complete copy | Two damaged copies often complete each other, and the operator would be told to delete a stream that repair restores (`TestDamagedCopiesThatCompleteEachOtherAreNotUnrecoverable`). |
| Name it after any failed repair | A full disk or a restart fails one too. |
| Name it once no target could add a chunk for lack of a source (chosen) | A target that added one may have become the other's source, so that is no stall. |

A stall also makes the next scan audit the segment. Scans trust an audited descriptor, and would otherwise never see corruption that the repair found.
The name no longer waits for shard moves or other repairs.

## Salvage

| Option | Result |
|---|---|
| Undo the declaration | Recoveries have counted the node as empty, so its registers and open tails contradict chosen records. |
| An offline command that copies files | It needs a second reader of the store, and a way to import chunks. |
| Let the transport pass ordinary fetches | A stolen machine could then read every stream. |
| One request type, sent only to the node, whose replies are all that is taken from it (chosen) | A sealed segment is immutable, so an old copy is a right one. |

Only a coordinator with an unrecoverable segment probes the lost nodes, once a second, and a target asks only those that answer. Otherwise each copy would hold a
slot of the throttle until its timeout. The node is never told that it is lost: its messages are dropped, so it has no quorum.

On real processes, with default settings, the stream was readable 5 s after the node's start.

**Limit.** Chunks have checksums and no signatures. A stolen machine that answers could forge a segment that has no other copy, so a salvage now [needs a request](bugs/k1425-salvage-from-a-stolen-machine.md).
