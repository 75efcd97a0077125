# Bounding a replica's fences

## Problem

A replica kept a fence for every stream name that it had fenced or released since its start. Deleting
a segment releases it, so the map grew with history. Its key could also be a substring of the request
line, which kept the token in memory.

A fence cannot simply be dropped. Suppose a replica answers a fence for a segment that it has not seen,
and the segment is sealed empty. If the fence is gone when the old owner's first append arrives, the
replica opens the segment and acks, and the old owner commits with its own copy.

## Options

Only the last was built.

| Option | Flaw |
|---|---|
| Drop a fence after some hours | Safety would read a clock. A paused owner can outlast any limit. |
| Keep fences in the register store | The growth moves to the disk, and each new segment costs a read inside an event. |
| A fixed table of the highest dropped segment ID per hash bucket | Once it fills, it covers ID 1.1, and every new stream needs a quorum read before its first append. |
| Ask every node for its open writers, and drop the fences that cover none | Among 600 nodes one is always down, and each such node needs state of its own. |
| Draw a new boot ID | Peers take that for a restart, and roll or audit. |
| **A segment names a generation, as it names a boot** | A node of the previous version always names generation 0. |

## Design

A generation ends after fences for 65,536 streams. The replica keeps two, and opens no segment that
names an earlier one. A segment is placed before anyone can fence it, so its fence is in the generation
that it names or a later one: while the replica would open it, the fence is still there. Streams with an
open segment carry their fence forward, so a new generation disturbs no writer.

`Append` has a fixed binary layout. It carries the sum of the boot ID and the generation in the
existing field, so generation 0 is the released format. A released owner is refused by a node that has
seen 131,072 names in one boot, which costs rolls and no promise.

An owner whose last heartbeat from a replica is two generations old is refused, and rolls. The
simulator starts generations at random times to cover that.
