# A queue in place of the loop's mutex

## Problem

`host.Loop` was one mutex. In a storm of small streams near the CPU limit, 14,400 goroutines waited for it: one for each expired
timer, and one for each new connection, which read the cluster's time twice to check its token. A contended Go mutex passes to its
waiters in turn, and each must be scheduled before the next event can run. A peer's connection had one goroutine, and so one read per turn of
all the others. Its replies waited in the socket while their timeouts fired, and the retries added more waiters. The storm never ended.

## Design

- An event that finds the loop idle runs on its caller's goroutine, as before. Any other is queued, and the goroutine that runs
  the loop takes it next. After 0.5 ms a caller leaves the rest to a new goroutine.
- Peers' messages do not wait for their event, up to 8 MB. So a link is read while the loop is busy, and a reply that has arrived is in the queue.
- Nor do an encoder's frames wait, except chunks beyond 256 in the queue. The node reports that wait to the encoder as throttling.
- All timers share a heap and one timer of the runtime. Its event runs only those that had expired when it was queued, so no timeout
  passes a reply that arrived in time.
- New sessions and requests have the lower priority, and at least one event in 33. A resume is work in progress, and the ingest service bounds its takeovers.
- A token's check reads a copy of the clock's reference, without an event.
- While the oldest event has waited over 25 ms, the client port accepts more slowly, and drops the connections that were abandoned in its backlog.

The loop is still one goroutine. Go's scheduler has no priorities, so after each preemption it waits behind every runnable one. The bound on chunks
and the pace of accepts keep those few. For the same reason a late tick no longer starts a goroutine for each reader, but keeps one spare.

## Measurements

A region of three nodes dies, with all but 900 of the streams, each of 16 kbps. The ten nodes share four CPUs, and one of them is the standby of half of the streams.
Other jobs kept the machine's load average at 70 to 130, which changed the CPUs' use before the storm by up to 20 points. Each row is one run, so only the
counts and large differences show a change's own gain. A row includes the earlier changes. From 5,100 streams on, the builds also have the peers' separate reply margins, and the last two the pacing of repair.

| Change | Moved | Busy before | Resume p50; p99 | `no_quorum` | Other counts |
|---|---|---|---|---|---|
| Release 0.4 | 5,000; 6,000; 6,400 | | Never | | |
| The queue, the timers and the clock | 3,900 | 80% | 1.4; 13.7 s | 11 | 1,932 refused Joins |
| `Start` does not wait | 3,900 | 71% | 1.6; 4.5 s | 15 | No refused Join |
| The same | 5,100 | 80% | 1.7; 6.7 s | 0 | |
| The same, with TLS for clients | 4,500 | 81% | 1.7; 3.4 s | 0 | |
| The same | 6,000 | 77%; 90% | 3.0; 17.5 s, and 3.9; 20.9 s | 1; 1,094 | In the second, clients discarded 430 takeovers |
| At most 256 queued chunks | 6,000 | 94% | 2.4; 14.6 s | 0 | 94 discarded |
| No goroutine per reader | 6,000 | 82% | **Never** | 19,755 | 8,100 discarded |
| [A Join is answered on all connections](bugs/k1701-takeover-discarded-by-a-join.md), and a sparse stream keeps its timeouts | 6,000 | 92% | 2.5; 16.6 s | 0 | None discarded. Dials before Resume fell from 1,700 or more to 490. |
| Paced accepts, no wait for other frames, and the bound on takeovers | 6,000 | 96% | 2.8; 15.8 s | 0 | None discarded, and 72 dials before Resume |

The collapse in the third row from the end showed what the queue alone does not bound. The busiest node spent 44% of its CPU time on new connections and 28% on
garbage collection, and its loop stood still. Readers that waited with a `Report` or a `Watch` left the next frames unread, so their clients dialed again, and then closed
the connection of a takeover in progress. Nothing in that run points to the tick's change, but **no run shows a gain of it either**: only the count of runnable goroutines is tested.
The tails of the rows with 6,000 streams were mostly the moves of nodes that ejected themselves.

Later builds, up to da42e8bc, had the other changes for overload too. With 5,000 streams, four runs had a resume p99 of 3.7, 5.1, 6.6 and 10.2 s, and no `no_quorum`. In two more, and in all
five with 6,400, the CPUs were full and new streams were refused before the storm, at load averages of 76 to 220. Release 0.4 once carried 6,400, but did not run beside them.
On four CPUs shared with the clients, a storm of 1,400 streams had a p99 ack delay of 4.0 and 3.0 s at 01067f70, beside 1.8 and 1.4 s for 0.4, with 6 to 10% more CPU time. These changes alone
gave 4.0 and 1.0 s, beside 3.3 and 1.3 s without them. The cause of that gap was not found.

**The limit.** A takeover costs the nodes about 3.5 ms, so 5,100 cost 18 s. At 80% the spare 0.8 cores need 22 s for that, and all four cores 4.5 s. The storm took 7 s.
It beats the first figure because a stream costs little while it waits, and batches grow. With 6,000 streams the second figure is 5.3 s, and the storm took three times that.
The busiest loop then had 0.2 to 0.25 cores, which is the kernel's share for one of about 16 runnable threads, and its profile was flat.

**Cost.** An event on an idle loop takes 60 ns instead of 18, and starting and stopping a timer 300 instead of 900. In six pairs of steady runs on the same CPUs, with small streams
and with video, the nodes used 0 to 4% more CPU time, with a median of 0.5%, at the same ack delay. In the load model, a burst of 5,000 requests delays established streams by 84 ms instead of 694.

## Rejected

**The lower priority for a resume's takeover.** Its connection then waited with unread frames. The client took that for a stalled path and
dialed a Join, which waited 2 s for the attempt and was refused: 1,932 times among 3,900 moved streams. Now `Connection.Start` does not
wait for the loop ([K1700](bugs/k1700-join-refused-behind-a-busy-loop.md)).

**Peers before timers and clients.** An experiment did that at the mutex. It ended the storm, but clients reported up to 329 `lease_lost`.
No lease was lost, by the code and the counts above: that is also the refusal of a Join whose attempt is not listed, and the attempt was listed only after
two events of the clients' class. With peers first, the takeover could finish between them. A third priority has another flaw: other nodes
derive their timeouts from the delay of this node's pongs, which would then say nothing about its renewals.

**A turn of the queue for each accept.** A blocked loop would then stop health checks too. It was not built.

The model has the order of the queue and the shared timers, but no Go scheduler, Joins or accept backlog. So it shows neither collapse above.
