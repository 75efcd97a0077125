# K466: what an independent checker still flags

**Found by** a developer (a model), with the checker that an independent tester wrote from the documents of 39bfb1f. After K460 to K464,
19 runs of its five uneven scenarios had no wrong or missing date, and no wrong clip. These flags remain.

| Flag | Trace | Why it stays |
|---|---|---|
| A live playlist gets 400 | The broadcast ended with no media or keyframe. | Those documents prescribe 400, and the checker also flags 404 and an empty playlist. |
| An end gets `conflict` | The same session began a new broadcast after a timeout. | An end with the earlier epoch must spare that broadcast (L4). |
| `broadcast.resumed` has an epoch that no `Resume` had | A takeover was rejected, and its retry adopted its own proposal. An extra `resumed` and `interrupted`, with the right offset, precede the real one. | That proposal may have been chosen, and its events sent (B1). The proposer cannot tell a lost request from a lost reply, so removing them could omit an `interrupted` after a sent `resumed`. Recording `resumed` after the `Resume` would add a register write to each reconnect, and was not built. `TestKnownIssueRetriedTakeoverSendsAnExtraResumption` shows it. |
| Reads are refused | The archive has an outage. | No copy is reachable. |
| A node is not ready | It found a flipped register bit long after its start. | It needs a restart, which the checker gives only within seconds of the flip. |
| No node has a witness | `/dev/shm` is private. | See [K5](k05-witness.md). |

Slow or refused requests on a machine with twice as many runnable threads as cores were not traced.

**A rolling upgrade from 39bfb1f** had 14 changed and 4 wrong dates, 17 wrong statuses and 2 displaced publishers. A tester (a model) traced all of them to nodes that still ran that release.
Upgraded nodes gave each segment one date, and a right one; the others dated some of the same segments up to 1.5 s later.
The statuses were 500 for playlists that an old node canceled at its exit, and the displacements preceded the first upgrade.
The same schedule with only current nodes had none of these flags.
