# Local clusters

Tests and benchmarks run many clusters at once, kill their nodes, and restart them on the same ports.

- **Ports.** A port from `listen(":0")` is in the ephemeral range, where an outgoing connection can
  take it while its node is dead. Each node gets five ports below that range instead. The parent
  listens on the first as a lock, which needs no files and ends with the process.
- **Conditions** are a file and a reload request. A request alone would be lost by a restart, and a
  signal would not say when a partition has begun, which the checker must know.
- **Drain.** `rolling-restart.yaml` gave `max_ack_delay_ms` p99 355 in one run, but every drain took
  5.1 to 5.5 s, the lease duration: a takeover that adopted the old owner's seal released no segment.
  af4ed7b changed that.
- **600 idle nodes** on 32 shared cores became ready after 120 s, at 78 MB RSS each, and did not go
  idle. TCP sockets reached 720,000, twice the control mesh, and were still rising. The suspected
  cause was replica partners changing with every inflated round trip. A heap profile also showed
  2.5 MB in a compiled regular expression, so the node name pattern lost its counted repetition.
