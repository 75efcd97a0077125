# A queue in place of the loop's mutex

## Problem

`host.Loop` was one mutex. In a storm of small streams near the CPU limit, 14,400 goroutines waited for it: one for each expired
timer, and one for each new connection, which read the cluster's time twice to check its token. A contended Go mutex passes to its
waiters in turn, and each must be scheduled before the next event can run. A peer's connection had one goroutine, and so one read per turn of
all the others. Its replies waited in the socket while their timeouts fired, and the retries added more waiters. The storm never ended.

## Design

- An event that finds the loop idle runs on its caller's goroutine, as before. Any other is queued, and the goroutine that runs
  the loop takes it next. After 0.5 ms a caller leaves the rest to a new goroutine.
- Peers' messages, chunks, reports and heartbeats do not wait for their event, up to 8 MB in all. So a link is read while the loop is
  busy, and a reply that has arrived is in the queue.
- All timers share a heap and one timer of the runtime. Its event runs only those that had expired when it was queued, so no timeout
  passes a reply that arrived in time.
- New sessions and requests have the lower priority, and at least one event in 33.
- A token's check reads a copy of the clock's reference, without an event.

## Rejected

**The lower priority for a resume's takeover.** Its connection then waited with unread frames. The client took that for a stalled path and
dialed a Join, which waited 2 s for the attempt and was refused: 1,932 times among 3,900 moved streams. Now `Connection.Start` does not
wait for the loop. Only the ingest service can bound takeovers, since it knows when each ends.

**Peers before timers and clients.** An experiment did that at the mutex. It ended the storm, but clients reported up to 329 `lease_lost`.
No lease was lost, by the code and the counts above: that is also the refusal of a Join whose attempt is not listed, and the attempt was listed only after
two events of the clients' class. With peers first, the takeover could finish between them. A third priority has another flaw: other nodes
derive their timeouts from the delay of this node's pongs, which would then say nothing about its renewals.
