# K21: full disks blocked a tail's recovery, and a start

Found by a review of the project (by a model). Neither part lost data.

**Symptoms.** While every disk was full, a stream whose owner had failed with a tail could not be read or ended. A node with no free space
could not start.

**Causes.** Recovery copies the tail to two sites first, and placement omits full disks. Pebble writes a manifest when it opens.

**Fixes.**

- A takeover without an encoder places the copy on the segment's own replicas if no two sites report space. A disk reports itself full
  768 MiB before it refuses appends, and the cluster's own writes stop there.
- If they refuse, it drops the tail, provided that the other replicas are a recovery quorum: then it was never acked. If that evidence
  comes later, as when a replica returns, the next read repeats the takeover. It asks the replicas first, so a blocked stream writes no register.
- A node keeps 8 MiB in ballast files, which a start without space removes. Pebble's preallocation is [limited](k843-full-disk-skipped-preallocation.md) on a full disk.

**Tests.** Those in `internal/core/repair/full_disk_test.go`, and `TestStoreOpensWithoutAnyFreeSpace`.

**Cost.** 8 MiB per node. A deletion is unchanged; a trim may spend a round trip on a copy that fails.

**Limits.** Both need another program that fills the disks. If it keeps writing, it can take the ballast's space before the node does.
And a tail that may have been acked still blocks its stream while fewer than two sites are above the reserve
(`TestKnownIssueTailThatMayBeAckedIsReadableWhileEveryDiskRefusesAppends`):

| Option | Why not |
|---|---|
| Let the copy use the reserve | A tail can be as large as the send window, for each of thousands of streams. Deletions need that space. |
| Drop the tail | It loses acked bytes. |
| Seal it with one copy | Readers would get bytes that one disk's loss removes. |

The first ballast [broke the setup of the script for K60](k1010-failed-sync-script.md).
