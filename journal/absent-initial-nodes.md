# A new cluster with absent nodes

## Problem

A group formed only once all its members had replied, since none had a history (L5). Of 600 new servers a few never start, and each kept about two shards, and their other members, from becoming ready.

## Options

A bootstrap file says that an empty disk has lost nothing. It can be stale, since a replacement may be installed from the original directory ([K280](bugs/k280-stale-bootstrap-file.md)). One such disk is within the fault model.

| Members with a file count each other, and need | Result |
|---|---|
| A majority, themselves included | **Unsafe.** a and b form a group of three, and choose a record. a is replaced with a stale file, b is cut off, and c starts for the first time. a and c cannot tell that from a new cluster, and form a second one. With five, d and e take the place of c. |
| **A majority made of other members (kept)** | Four of five. Two such sets share three members, so one of them knows the replacement's earlier disk and revokes its file, even with two stale files. |
| A list of the absent nodes from the operator | `declare-lost` is that already. |

A group of three thus still needs all its members, and no rule can do better: the runs above look the same to a and c. The node that starts late has promised nothing, and catches up as after any restart.
It raises the minimum epoch to its clock, which only clears the read caches.

With 600 nodes and 256 groups of five, two of three absent nodes share a group in about 4% of the cases, by calculation. Nodes of one site never do.

## Evidence

| Search in `protomodel` | Result |
|---|---|
| `B3-bootstrap` | No violation in 834,894 states |
| That, with `bootstrapWithMajority` | A chosen record is lost in 18 steps |
| `B5-bootstrap`, with two erased members | No incarnation is reused in 487,814 states |
| That, with one and `bootstrapWithMajority` | One is reused in 9 steps |
| `B5-bootstrap-deep`, with records | No violation in 100,000 random runs |

The last is weak evidence: those runs also miss the violation of `bootstrapWithMajority`. A complete search of five members with records exceeded 15 million states, so `B5-bootstrap` has no proposers,
and its catch-ups do not interleave. `TestStaleBootstrapFilesFormNoSecondGroupWithALateNode` has the records.

## Cost

A second group needed five empty members with a file, and now needs four: for example three stale files and the node that never started, while the fifth is unreachable. Both are outside the fault model.
A node that restarts after its first registration, while another of its groups has not formed, waits for all members of that group as before.
