# K466: what an independent checker still flags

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

**Partly fixed: an extra `resumed` and `interrupted`**, with an epoch that no `Resume` had. A takeover was rejected, and its retry took its own proposal for an earlier publisher.
The retry now continues that publisher and its listed connection, and moves the `resumed` to its own epoch. The proposal may have been chosen, so no other node sends that one event
until the owner confirms its `Resume`, or a later record inherits it. Beside nodes of an earlier release, the single `resumed` keeps the first epoch. Recording `resumed` after the `Resume` was
rejected: it adds a register write to each reconnect, and early data would still cause the pair. A `Resume` that is lost, or a takeover that its encoder abandons, still has its events.

**Test.** `TestRetriedTakeoverSendsOneResumption`.
**Cost.** One probe of the owner if the proposer's notice is lost.

**Still open.** If the retry recovers early data of the first proposal, the log has chunks of that epoch, which keeps its pair of events. Merging them too was built and withdrawn: the `resumed` then had
an offset below its `Resume`, which two checkers flagged (`TestRetriedTakeoverWithEarlyDataReportsItsResumeOffset`). The retry could seal without those bytes and write them again, as a roll does.
That changes where a log is cut, needs the model first, and was not built. `TestKnownIssueEarlyDataOfARetriedTakeoverHasItsOwnResumption` shows it.
