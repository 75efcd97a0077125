# K2022: beside one slightly late node, retention stopped and repair took minutes

**Found by** two testers (models), in the unreleased [pacing](../background-pacing.md). One node of three was stopped for about 0.15 s in each 0.8 s, under 100 to 200 live streams.

| | 0.4 | Paced | Now |
|---|---|---|---|
| 12 ended recordings under `max_age: 20s` are deleted | 85 s | None in 20 minutes | 105 s |
| A wiped node's 100 kB are restored | 15 s | 185 s | 30 s |
| `remove` of a node with 450 small copies | 32 s | 179 s | 31 s |
| `can-erase` passes; a drain's count is complete | 16 s; 3 s | 63 s; 58 s | 15 s; 3 s |

**Cause.** The least rate cleared the longest backlog so far in 2 minutes. That bounds a wait only in order of arrival: the trims of live streams had a higher priority, and used the whole rate.
A repair waited that long in each of three queues. Only a declaration's scans were exempt.

**Fix.** The least rate grows by the factor e in each 5 s, until no job waits. It therefore overtakes any rate of new jobs, and every priority gets its turn. A new map and the check before an erasure suspend the pacing of scans.
A pacer per priority would have removed the starvation, but not the minutes.

**Tests.** `TestPacerEmptiesItsQueueAtAnyRateOfNewJobs`, `TestPacerDrainsAnyBacklogBesideDelayedPeer`, `TestCheckBeforeAnErasureIsNotPaced`.
`TestPacerStartsSlowlyAndYieldsToDelayedPeer` required the least rate for 10 s, which is this bug, and now requires about that rate for 2 s.

**Cost.** A node that stays late gets each kind of job at up to 5 times the least rate after 8 s, and without a limit after about 30 s, as in 0.4.

## K2023: a reused name was never inspected again

**Found by** one of them. With such a backlog, a stream that was deleted and published again 8 to 25 s later was never trimmed, and its next deletion freed nothing. 0.4 has the flaw, but rarely the backlog.

**Cause.** A more urgent job leaves its key's earlier entry in the queue, which was recognized only by its priority. It matched the next job of that key, and ran in its place with the previous task.

**Fix.** Each job has an ID. **Test.** `TestReplacedJobNeverRunsForALaterOneOfItsKey`. **Cost.** None.
