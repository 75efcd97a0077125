# K51: limits that were raised, and exit statuses that were ignored

**Found by** a reviewer (a model) who read 20f1d59, which followed four failed seeds of a million.

| Check | Was the first limit wrong? | Now |
|---|---|---|
| 40 s for each event | Yes. 1,200 events, one at a time, spend 60 s in a receiver that takes 50 ms on average. But 40 s each excused any delay. | 40 s for all, plus the time that the receiver took for the first delivery of each. |
| No strict phase while a chunk of 1 MiB is unacked | Partly. Promise 5 excludes a large tail over a slow link, not over every link. | No wait. The 2 s grow by three transfers of the unacked bytes at the scenario's lowest bandwidth, and by nothing without one. |
| The demo's exit status | No | It must be 0, unless the run itself measured an overloaded machine. The error may then name only that and the time limits. The demo returned only its first failure, so overload hid a missing handoff; it now returns all. |
| The exit status of `baton bench` under harness lag | No | It must be 1, with the overload as its only error. |

**Evidence.** A mutant that waits 30 s after each event failed 3 of seeds 0 to 99, and now fails 67. One that waits 2 s is in the
mutation check. With 40 busy loops on its two cores, the scripted benchmark had a harness lag of 82 ms, and passed through the
new branch. The demo exited with 0 in every run, at load averages up to 97, so no run has taken its overload branch.

**Cost.** The demo's test is no longer parallel, which adds 38 s to `e2e`.
