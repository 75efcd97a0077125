# K466: what an independent checker flagged

**Found by** a developer (a model), with the checker that an independent tester wrote from the documents of 39bfb1f. After K460 to K464,
19 runs of its five uneven scenarios had no wrong or missing date, and no wrong clip. These flags remain.

| Flag | Trace | Why it stays |
|---|---|---|
| A live playlist gets 400 | The broadcast ended with no media or keyframe. | Those documents prescribe 400, and the checker also flags 404 and an empty playlist. |
| An end gets `conflict` | The same session began a new broadcast after a timeout. | An end with the earlier epoch must spare that broadcast (L4). |
| Reads are refused | The archive has an outage. | No copy is reachable. |
| A node is not ready | It found a flipped register bit long after its start. | It needs a restart, which the checker gives only within seconds of the flip. |
| No node has a witness | `/dev/shm` is private. | See [K5](k05-witness.md). |

Slow or refused requests on a machine with twice as many runnable threads as cores were not traced.

**A rolling upgrade from 39bfb1f** had 14 changed and 4 wrong dates, 17 wrong statuses and 2 displaced publishers. A tester (a model) traced all of them to nodes that still ran that release.
Upgraded nodes gave each segment one date, and a right one; the others dated some of the same segments up to 1.5 s later.
The statuses were 500 for playlists that an old node canceled at its exit, and the displacements preceded the first upgrade.
The same schedule with only current nodes had none of these flags.

**Fixed: an extra `resumed` and `interrupted`**, with an epoch that no `Resume` had. A takeover was rejected, and its retry took its own proposal for an earlier publisher.
The retry now continues that publisher and its listed connection, and moves the `resumed` to its own epoch. The proposal may have been chosen, so no other node sends that one event
until the owner confirms its `Resume`, or a later record inherits it. Beside nodes of an earlier release, the single `resumed` keeps the first epoch. Recording `resumed` after the `Resume` was
rejected: it adds a register write to each reconnect, and early data would still cause the pair. A `Resume` that is lost, or a takeover that its encoder abandons, still has its events.

**Test.** `TestRetriedTakeoverSendsOneResumption`.
**Cost.** One probe of the owner if the proposer's notice is lost.

**With early data.** The retry recovered the early data of its first proposal, so the log had chunks of that epoch, which kept its pair of events. Merging only the events was built and withdrawn:
the `resumed` then had an offset below its `Resume`, which two checkers flagged. A retry whose highest record is its own proposal now seals before those bytes and writes them again, as a roll does (S5).
That is safe because its writer is closed and has committed nothing, and because no record in between can be chosen. If another node has taken an epoch meanwhile, the bytes stay, and so do their events.

**Tests.** `TestRetriedTakeoverWritesItsEarlyDataAgain` and the other `TestRetriedTakeover` tests. The model's `A-retry` has no violation in 3.1 million states, and one without either condition.
6,000 seeds passed, in which 26 retries cut early data. **Cost.** The early data is sent to replicas twice.

**Checked** by a tester of the fix (a model). On real nodes, a one-way cut between the `Accept` and its replies forced the retry, before crashes, pauses, old disks and erased disks. No acked or read chunk changed.
**Remaining:** after a write-back, or until [K1632](k1632-event-of-a-fenced-proposal.md) if a competitor fenced the first proposal before its grant, its `resumed` is already released. That single event then has the right offset, but keeps the first epoch
(`TestRetriedTakeoverAfterAWriteBackSendsOneResumption`). A recorded history of real nodes had that once, and twice a status with an epoch above the publisher's, probably also that of a write-back.
The fix had also left the check for kept early data untested; `TestRetriedTakeoverAfterAWriteBackReportsItsResumeOffset` now covers it.
The simulator's oracle flagged that event in seed 880001359. It now accepts an earlier epoch only from a proposal of the same node, session and attempt at the same offset.

**Contract.** An event's epoch only orders events: a released event cannot be taken back, and receivers need nothing else from it.

**Status.** It now omits the epochs that a seal or a write-back takes, and reports that of the latest takeover for a publisher, an end or a reset (`GetMinTokenEpoch`). The epoch of the last listed connection
was rejected: the `Resume` of a session that has already ended lists none, so the status would be below it. Test: `TestStatusKeepsThePublishersEpochAfterAWriteBack`.
