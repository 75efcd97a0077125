# The benchmark harness

**Problem.** One tool must drive 40,000 clients through emulated links, on one machine or many, and judge the service only by what clients saw. All figures here are single runs on 32 cores that other jobs shared (load average 30 to 300), so they show causes, not the product's speed.

## Design

- **A plan instead of coordination.** Every start time, drop and fault is drawn from the seed before the run. Load workers then derive resolver answers and client partitions from the clock, and need no messages, so several processes and several machines use the same code. The cost is that a client's view of a fault follows the planned time. Only `ack_without_quorum` could be made wrong by that, so it uses the time at which the last node applied the partition.
- **Links in process, not a proxy.** A proxy would double the sockets and system calls. A connection with no delay, cap or future fault is the plain socket. Bandwidth is reserved when a packet reaches the head of its queue, not when it is written; otherwise a dead connection would use its client's bandwidth, and a healed partition would burst past the cap.
- **Samples as counts per 0.01 ms**, not HdrHistogram: percentiles are exact nearest ranks, and merges lose nothing.
- **No stored payloads.** A chunk is a function of stream and sequence number, so history is two times per chunk, plus a header per read.

## What went wrong

| Observation | Cause | Change |
|---|---|---|
| An audit hung for over 100 s | Heartbeats counted as progress in the reader's timeout | The audit times out on chunks |
| `harness_lag_ms` had samples in the overflow bucket after a pause | A woken node reports its overdue delay timers as lateness | That scrape's lateness is dropped |
| 3 of 84 streams were unreadable in a site-loss audit | Probably a second lost site: another had been wiped, and repair did not exist yet | The audit waits for repair after a disk loss, and only then |
| Workers spent 47% of their CPU in dials during the storm | The client raced more dials as it fell behind | The client spaces its dials; a dial to a killed node opens no socket |
| AES-CTR took 15.6 s for 4.5 GB in `cpu.yaml`, against 1.37 GB/s in its microbenchmark | Presumably page faults, from encrypting in place in a small, oscillating heap | A constant input and a heap ballast. The gain is not measured |

Opening a socket only at its first write would also have cut the dial cost. It was rejected, because nodes would no longer pay for the client's spare connections.

## The first violation

A run with SIGTERM reported `stale_write`. The first attempt to reproduce it, with terminations alone, passed. With the original faults and 300 streams it failed in 2 of 3 runs, and the added time and site showed a resume on a node that was already draining. The log was right: the client reported the latest attempt number for a `Resume` that arrived on the previous connection. With that connection's own number, 6 of 6 runs passed.
