# The backlog of an outage on a narrow uplink

**Problem.** On `cellular-churn-narrow.yaml`, the worst ack delay was 13 to 19 s at 3028b0d, and 3.6 to 4.3 s at e548b14.

**Cause.** It is in the client. The emulated link queues each connection by itself, so the probe found no queue and the pool grew during each catch-up.
Later pieces then took the link from the oldest.

The runs below have 26 of the workload's 70 streams (12, 6, 4 and 4) and 4 readers, on three cores of a busy host. Cells are the worst ack delay in ms.

| Client, with its own nodes | All streams | Group `reset` |
|---|---|---|
| 3028b0d | 4,438 | 4,438 |
| Before these changes, with the ported load control | 5,551 | 4,428 |
| Standby at `Resume`, and a dial's timeout keeps the owner's grace period | 4,467 | 4,467 |
| That, and no growth while the lag falls by a quarter of the time that passes, nor behind early data | 2,901 | 2,402 |
| The third row, and the socket's properties: no pool with BBR, and thresholds in segments | 2,317 | 2,079 |
| Both | 2,229; 2,179; 2,315 | 1,788; 2,090; 2,131 |
| Both, and a retry every 50 ms while the link is down | 2,218; 2,273; 2,191 | 1,710; 1,768; 1,584 |
| e548b14 | 2,355; 2,298; 2,291 | 1,734; 1,605; 1,612 |

The benchmark's client sees the loopback socket below the emulated link, here BBR with large segments, as it did in e548b14. An encoder with CUBIC gets the fourth row.

On packets with CUBIC, one run each before and after: `lossy-uplink` 2,235 and 1,850; `silent-drop` 1,828 and 1,773.

**Not ported from e548b14.**

- A sparse stream, or a process that lacks CPU time, still waits 1 to 2 s before it dials its standby. Thousands of immediate handshakes would double those of a storm.
- Timers that each heartbeat postpones. They save wake-ups, but the client measures its host's delay by those timers.
- The later redial of a small stream, and the resends from an unmeasured path. `mayBeSlow` and `hasSoonerPath` cover those cases.
