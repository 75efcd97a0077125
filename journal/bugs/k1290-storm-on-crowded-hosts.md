# K1290: a storm of 600 nodes on crowded hosts

**Open.** [storm-time.md](../storm-time.md) has the runs, and [standby-cost.md](../standby-cost.md) the model and a partial fix.

**Test:** `TestKnownIssueStormOnCrowdedHostsTakesOverOneSecond`. Its p99 is about 1.5 s, so it shows the cause, but not the size that it had on 600 nodes.

**What stands in the way:** a host's one queue for all packets is nearly full before the fault, and a handoff crosses it about ten times. In the model the median stream alone takes 980 ms, against 680 on quiet hosts.

With the new standbys, 600 nodes on 120 machines had a p99 of 2.8 and 8.8 s, and of 1.7 and 1.8 s without the load machines that lacked CPU time.
