# K202: a slow node's tail copy blocked a reconnect elsewhere

**Found by** an independent tester (a model), also in 39bfb1f. A node with 2 Mbit/s began to copy a tail of 0.6 to 1.2 MB, for an
abandoned `Hello` or a status request. The reconnect on a healthy node then took 10 to over 60 s, and 0.3 s without that copy.

**Cause.** `reserveTail` admitted one copy of a tail above 512 KiB, and renewed it however slow it was. A page that arrived after its timeout was also
discarded, and its repetition queued behind it.

**Fix.** If all copies of a node need over 1 s per page, one other node may copy the same tail, and the slow node's bytes leave the replica's
limit. A late page counts. The script's reconnect takes 0.5 s. No safety rule depends on a reservation: each copy has the segment ID of its own epoch.

| Other option | Why not |
|---|---|
| Preempt a copy without an encoder | If the source is the slow one, every attempt starts again and none finishes ([large tails](large-tails.md)). |
| Judge each copy alone | After a disk loss all copies share the source's link, so all would be made twice. |

**Tests.** `TestSlowCopyOfATailIsOvertaken`, `TestLatePageOfATailCounts`, `TestReplicaLetsOneCopyOvertakeASlowNode`.

**Cost.** A source below 17 Mbit/s may send a tail twice. A third node still waits behind two slow copies of one tail.
