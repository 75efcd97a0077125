# K202: a slow node's tail copy blocked a reconnect elsewhere

**Found by** an independent tester (a model), also in 39bfb1f. A node with 2 Mbit/s began to copy a tail of 0.6 to 1.2 MB, for an
abandoned `Hello` or a status request. The reconnect on a healthy node then took 10 to over 60 s, and 0.3 s without that copy.

**Cause.** `reserveTail` admitted one copy of a tail above 512 KiB, and renewed it however slow it was. A page that arrived after its timeout was also
discarded, and its repetition queued behind it.

**Fix.** If all copies of a node need over 1 s per page, up to two other nodes may begin to copy the same tail, and the slow node's bytes leave the replica's
limit. The source times their pages, and lets only the copy continue that is expected to finish first. A late page counts. The script's reconnect takes 0.5 s. No safety rule depends on a reservation: each copy has the segment ID of its own epoch.

| Other option | Why not |
|---|---|
| Preempt a copy without an encoder | If the source is the slow one, every attempt starts again and none finishes ([large tails](../large-tails.md)). |
| Judge each copy alone | After a disk loss all copies share the source's link, so all would be made twice. |
| Let both copies run | Built first. From a source with 4 Mbit/s, 20 MB took 95 to 123 s in the simulator, not 46 s. |
| That, only up to 4 MiB | The first fix. A longer tail, or two slow nodes, still delayed a reconnect by minutes. |
| Only compare the times of pages | 119 to 231 s. The source itself reads at once, so it won, and filled its uplink with a copy that timed out and began again. A copy that begins again now yields, and the source's own seal overtakes no long copy. |

**Tests.** `TestSlowCopyOfATailIsOvertaken`, `TestLatePageOfATailCounts`, `TestLongTailOfASlowSourceIsCopiedOnce`, `TestReplicaLetsTwoCopiesOvertakeASlowNode`, `TestSlowCopiesOfALongTailAreOvertaken`.

**Cost.** A source below 17 Mbit/s sends a page to each further node. Simulated seconds until `Resume`, with the first fix and now:

| Tail, source | The encoder stays | It changes nodes | It also tries the source |
|---|---|---|---|
| 4 MiB, 1 Mbit/s | Over 500, 82 | 69, 73 | Over 500, 213 |
| 4 MiB, 4 Mbit/s | 9, 9 | 15, 22 | 31, 23 |
| 20 MiB, 1 Mbit/s | 179, 179 | 179, 226 | 179, 312 |
| 20 MiB, 4 Mbit/s | 43, 43 | 43, 61 | 43, 62 |
| 20 MiB, 12 Mbit/s | 15, 15 | 15, 19 | 15, 30 |

## A fourth node

It still waited behind three slow ones. Admitting more copies would cost a slow source a page each, 17 s at 1 Mbit/s.

**Fix.** Any further takeover gets a first page of 128 KiB, rounded up to a chunk. If it asks for the next within 0.5 s, neither its link nor the source's is the slow one,
and it competes as the others do. Otherwise it waits while another copy runs.

**Tests.** `TestSlowCopiesOfALongTailAreOvertaken` has the case. `TestReplicaLetsTwoCopiesOvertakeASlowNode` asserted that a fourth copy gets nothing; it now asserts that it gets
only the short page. This was tested in the simulator only. **Cost:** one short page per further node.
If an encoder tries seven nodes and the source has 1 Mbit/s, a tail of 4 MiB takes 80 simulated seconds instead of 74, or 127 with chunks of 1 MiB.
The probe of such a chunk needs 17 Mbit/s to pass.

## A reader on a fourth node

Its seal waited behind three copies, since readers can start one on every node.

**Fix.** It gets the short page too, unless another such page is in flight, or has failed within ten times its duration. Failed ones thus take a tenth of the time at most.

**Test.** `TestReadOvertakesSlowCopiesOfALongTail`, in the simulator only. **Limit.** After a fourth slow node, a reader waits for that interval: 5 s or more.
