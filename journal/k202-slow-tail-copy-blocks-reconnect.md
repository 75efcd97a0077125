# K202: a slow node's tail copy blocked a reconnect elsewhere (fixed up to 4 MiB)

**Found by** an independent tester (a model), also in 39bfb1f. A node with 2 Mbit/s began to copy a tail of 0.6 to 1.2 MB, for an
abandoned `Hello` or a status request. The reconnect on a healthy node then took 10 to over 60 s, and 0.3 s without that copy.

**Cause.** `reserveTail` admitted one copy of a tail above 512 KiB, and renewed it however slow it was. A page that arrived after its timeout was also
discarded, and its repetition queued behind it.

**Fix.** If all copies of a node need over 1 s per page, one other node may copy the same tail of up to 4 MiB, and the slow node's bytes leave the replica's
limit. A late page counts. The script's reconnect takes 0.5 s. No safety rule depends on a reservation: each copy has the segment ID of its own epoch.

| Other option | Why not |
|---|---|
| Preempt a copy without an encoder | If the source is the slow one, every attempt starts again and none finishes ([large tails](large-tails.md)). |
| Judge each copy alone | After a disk loss all copies share the source's link, so all would be made twice. |
| Overtake a tail of any size | Built first. From a source with 4 Mbit/s, 20 MB took 95 to 123 s in the simulator, not 46 s. |
| That, and stop a second copy that is not faster | 59 to 98 s, and 6 minutes instead of 2 at 2 Mbit/s. |

**Tests.** `TestSlowCopyOfATailIsOvertaken`, `TestLatePageOfATailCounts`, `TestLongTailOfASlowSourceIsCopiedOnce`, `TestReplicaLetsOneCopyOvertakeASlowNode`.

**Cost.** A source below 17 Mbit/s may send a tail twice. For an encoder that keeps changing nodes, 4 MB from a source with 4 Mbit/s take 22 s, not 13 s,
and with 2 Mbit/s 259 s, not 87 s. 2 MB from the latter take 16 s, not 34 s.

**Still open.** A longer tail, as after a disk loss, has one copy however slow, and a third node waits behind two slow copies. The source cannot tell whose link is
slow. `TestKnownIssueSlowCopyOfALongTailDelaysAResume` shows it. Stop the slow node.
