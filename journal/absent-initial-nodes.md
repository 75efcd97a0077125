# A new cluster with absent nodes

## Problem

A group forms only once all its members have replied, since none has a history (L5). Of 600 new servers a few never start, and each keeps about two shards, and their other members, from becoming ready.

## Options

A bootstrap file says that an empty disk has lost nothing. It can be stale, since a replacement may be installed from the original directory ([K280](bugs/k280-stale-bootstrap-file.md)). One such disk is within the fault model.

| Members with a file count each other, and need | Result |
|---|---|
| A majority, themselves included | **Unsafe.** a and b form a group of three, and choose a record. a is replaced with a stale file, b is cut off, and c starts for the first time. a and c cannot tell that from a new cluster, and form a second one. With five, d and e take the place of c. |
| A majority made of other members | **Removed**, see below. Four of five. Two such sets share three members, so one of them knows the replacement's earlier disk and revokes its file, even with two stale files. |
| **A list of the absent nodes from the operator (kept)** | `declare-lost` is that already, and `/readyz` now names it. |

## The rule that was removed

"Let a new group of five form without one of its members" added the second option, and "Require all members for a new group again" removed it. Its searches in `protomodel` found no violation
with one erased member of three (834,894 states), and no reused incarnation with two of five (487,814 states, without records).

An independent tester (a model) then erased four. That is outside the fault model, but [the manual](../docs/operations.md#lost-records) tells the operator to give exactly those nodes a bootstrap file,
and a read-only mount keeps a stale one on every node. On real processes, with five sites and six ended streams, the fifth node started 8 s after the others:

| | Without the survivor | After its return |
|---|---|---|
| 3028b0d | `no_quorum`, and `/readyz` names the survivor | All six streams are whole, once the operator has accepted the loss. |
| Four of five | Ready. Existing streams are `not_found`, and three new publishers start at offset 0. | After 28 s those three have only the new bytes, two are still `not_found`, and one is whole. |

The four cannot tell this from a new cluster with an absent node, so only the operator can decide. Another kind of file for a recovery would leave the stale ones.

**Tests.** `TestErasedMembersWithBootstrapFilesAwaitTheSurvivor`, `TestNewClusterNamesAnAbsentNodeAndContinuesAfterItsDeclaration`.

**Cost.** The name of a node that is declared lost cannot be used again, so a late server is added under another.
