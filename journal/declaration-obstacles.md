# The override of `declare-lost` names its obstacles

**Problem.** `--accept-data-loss` was the runbook's step for three harmless cases, and skipped all evidence: a known last copy, a silent node, a second site. It also let
every empty node vote. And the evidence came from indexes, so a copy that nobody had read counted as complete. See
[K1421](bugs/k1421-override-waives-everything.md) and [K830](bugs/k830-slow-scrub-pass.md).

## The override

| Option | Result |
|---|---|
| The bare flag waives only unconfirmed disks | Earlier scripts would work for the harmless cases, but the operator would still accept a risk that no command named. |
| A second flag for the harmful cases | It would waive everything again. |
| A digest of the refusal, to be passed back | It changes as repair progresses, and does not show what is accepted. |
| A list of `KIND:SUBJECT` (chosen) | A runbook can state it, and an obstacle that appears later still refuses. |

Only `unconfirmed` may omit its node: after a power loss it applies to hundreds. `last-copies` has a count and no streams, because a scan keeps one example.
The minimum epoch now rises on the coordinator, before the declaration, and spreads in the same message.

## Reading the last copies

| Option | Result |
|---|---|
| Refuse until repair has made a second copy | No new message, but a full disk or a blocked open segment would always need a waiver. |
| Each survivor reads all its copies | Hours for each declaration. |
| The scan lists the segments with one complete copy and the open ones, and their holders read them on request (chosen) | Usually a few segments. |

**Cost.** A declaration now always awaits a scan of every shard, which ends about 7 s after the node stopped. Reports alone took 3 s. While a shard has no
majority, and during an upgrade from 0.4, the operator must waive `unread`.

**Limit.** With two surviving copies, neither is read. Both would have to be damaged at the same chunk. An archived segment's object counts as a second copy, and is not read either.

Five tests made one attempt 3 to 5 s after a crash, and expected it to pass. They now repeat it for the 14 s that the HTTP API does. The scripts that
showed earlier bugs with the bare flag were rerun with the obstacles named, and otherwise unchanged.
