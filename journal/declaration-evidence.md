# `declare-lost` fails closed

**Problem.** The guard refused only on a sign of loss, and K143, K144, K441, K570 and K400 each added a sign. Independent testers (models) found two more
gaps on real processes, each of which lost acked bytes without `--accept-data-loss`:

| Run | Missing sign | Readable on 3028b0d |
|---|---|---|
| Three sites; a read had found the other copy corrupt | A known segment's damage was in the inventory, and not in the report | The bytes before the corrupt chunk |
| Five sites; the other holder was wiped, and then stopped or cut off from the commanded node | An unreachable node counted as intact | 100,000 of 300,000 bytes |

**Rule.** D1 and D2 in docs/architecture.md: the default is a refusal, and only positive evidence ends it. `protomodel` D-evidence has 103,366 states
without a violation, and each of its seven mutants loses the last copy or a record.

| Option | Result |
|---|---|
| Require that `can-erase` passes | It refuses while any segment of the node is open or lacks a second copy, although the remaining copy is confirmed (`TestReportsSufficeWhileCanEraseRefuses`). |
| Require only the reports | One stopped node anywhere would need the flag, and K730 would return. |
| Either of the two (chosen) | A complete count asks each unconfirmed node for its copies, and counts those of a silent node as missing, so it is evidence too. |
| Take a disk without state for a new one, as before | A wiped node without shards looks the same once its peers have restarted. A new disk now needs an audit. |
| Trust release 3's reports, or its stored confirmation | Mutants `noReportRelease` and `noAuditAfterUpgrade` lose the last copy. Its scans stay valid: a descriptor is audited only after the coordinator has heard the version, and release 3 skips an audit only if every peer confirms. |

The confirmation is one stored field: the base boot under which the latest audit finished. Any start that the witness does not verify changes the base boot.

**Wrong guesses.**

- Waiting 14 s for evidence inside the state machine seemed simplest. It would have delayed each command of the simulated operator, who repeats them anyway, so the HTTP handler waits.
- 13 simulator seeds then failed to progress, and the wait was blamed. The cause was the operator, who used the flag only for rebooted nodes. Nodes in their first boot cannot finish an audit either while the destroyed node blocks a shard or a segment.
- The wait seemed to cover the scans 10 s after a stop, but an end-to-end test was refused in a new cluster. The stopped node's shards get another coordinator after 5 s, which waited 10 s more. A declaration now shortens that delay to 2 s.
- An audit was assumed to confirm the whole disk, but it covers only copies. With its bulk lane blocked, a rolled-back node finished its audit before its catch-up, then
  counted the declared node as empty, and a revoked key was valid again (found by a tester, a model, in the simulator; on real processes the declaration passed too, but the third
  acceptor had merged the value). The audit now awaits the catch-up.
- A count from before another declaration took effect let two concurrent declarations pass. A count now holds only under the map with which it started.

**Cost.** Every reboot, and the upgrade, audits the node's copies: index lookups, with no payload read. A dead site plus a reboot needs the flag if it blocks a shard or an open
segment. A refusal takes 15 s. One register write per second is gone.
