# K1479: new input waits for the backlog of a killed run (open)

**Found by** a tester (a model). With default flags and an open broadcast, new input arrived after 31 s, behind 10 MB over 3 Mbps. With `--live-first` it took 3.7 and 4.4 s.

**Cause.** The stream keeps the order of its input, as it does without the kill. That is the [design](../default-spool.md#limits), so no test expects otherwise.
