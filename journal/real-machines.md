# Runs on separate machines

Loopback has no congestion windows, no packet loss and no power loss, and the local workloads make all
cities of a region equally far. These runs looked for what that hides, and found six faults.

The machines were virtual machines on shared AMD EPYC hosts, with 5 to 9% CPU steal on average and up
to 45%. Delays between regions were applied to packets, below TCP (BBR, 60,000-byte MTU), by tunnels
that use the machine's own cores. Each row is one run.

## Installation

docs/operations.md was followed on three machines: build, credentials, installation as user `baton`,
the check, and a revocation. Signing-key and CA rotation, a rolling restart and an erased disk then
ran under one publisher, whose 15 MB read back identically. No step was wrong. Files were copied
without SSH, and systemd was not running: the unit passed `systemd-analyze verify`, but only its
`ExecStart` and signals were run, from a shell. Its sandbox settings are **untested**.

## Power loss, a full disk and a destroyed site

Five 2-core machines 20 to 120 ms apart had 440 streams: 40 at 6 Mbps, 200 that reconnect every 8 s,
and 200 short ones. About 2,500 chunks were acked per second, so every fault came right after acks.

| Fault | Acked | Handoffs | `max_ack_delay_ms` max | Violations |
|---|---|---|---|---|
| Power loss in the busiest site, then in all for 4 s | 2.1 GB | 1,151 | 10,510 | 0 |
| The same with `buffered_io` | 2.1 GB | 1,171 | 12,187 | 0 |
| One filesystem filled to 0 bytes by another process, then freed | 1.5 GB | 796 | 776 | 0 |
| The busiest site destroyed, then `declare-lost` | 1.4 GB | 689 | 2,076 | 0 |

The emulated power loss keeps `O_DIRECT` writes, so only the buffered run tests the sync of chunks.
An unsynced control file was empty afterwards on every machine. `declare-lost` took 37 s. A second
site was then destroyed, and all 1,378,857,500 acked bytes read back unchanged.

## 67 streams of 6 Mbps per server

Thirty 8-core servers in 15 cities and 5 regions; one region was killed at 20 s of 35. The first run
failed, with 56 unfinished streams, 30,430 rolls and one `acked_loss`. There were three causes:

1. **Three copies in one region.** Placement ranked a healthy node of a used region above a suspect
   node of a new one. Under congestion all remote partners were suspect, and a segment was unreadable
   once its only region was killed. A new region now ranks first.
2. **Striping defeated TCP.** A connection that was ahead stopped reading, so its receive window never
   grew: `ss` showed new connections limited by that window for up to 94% of the time. Each also took
   over 1 MB at once, which delayed all others. The receiver now buffers 16 MiB per link, and a
   connection's batches start at 64 KiB. These two changes were measured only together.
3. **Queueing counted as a stall.** After 800 ms without an ack on one segment, all streams left that
   node for new, slower connections, and resent their chunks. A node now stalls only if it acks nothing.

| Version, on the same machines | Rolls | Unfinished | Steady ack p99 | `resume_ms` p99 | Bytes between sites |
|---|---|---|---|---|---|
| Before | 19,958 | 3 | 10,334 | 3,486 | 2.42 |
| Fix 2 | 5,980 | 0 | 5,824 | 1,776 | 2.13 |
| All three | 2,098 | 0 | 5,408 | 2,001 | 1.99 |
| All three, later commit, other machines | 4,196 | 0 | 4,786 | 4,669 | 2.07 |

The remaining tail follows the machines' network. A server must receive 1.2 Gbit/s, and 1.5 after the
loss. Plain TCP between all servers at once received 0.7 to 2.4 Gbit/s each, about 1.5 at the median.
Baton used one core of eight, and syncs took 1 ms. At 40 streams per server, steady ack p99 was 258 and
232 ms. Baton's part is that it does not move publishers away from a server with a saturated network.

Sixty servers carried 24 Gbit/s with no violation. 120 servers acked 48 Gbit/s and 196 GB, but **that run
has no verdict**: a timeout ended its audit at 6,936 of 8,040 streams, and 7.5 MB were still unacked
after the drain. The audit slowed from about 170 to 12 streams per second after half a minute, and
most 30-server audits had a slow tail. Repair was the first guess, but an instrumented 30-server run
showed almost no repair traffic. That run did not slow down as much, and the cause is not established.
[read-path.md](read-path.md) has two probable ones, which the simulator reproduced.

## 600 nodes

Ten processes ran on each of 60 machines, and all were ready 7 s after they started. The storm passed
at once, but the first node of many cities had up to 1,275 connections against a mean of 703. Owners
that skipped a site on the ring all continued at the next site's first node. That predicted a much
worse case, which real geography would cause: one city nearer than the rest of its region.

| One city 15 ms nearer | Most open segments on a node (mean 200) | Most messages per second | Connections, mean / max | Moved streams' `max_ack_delay_ms` p99 |
|---|---|---|---|---|
| Before | 4,093 | 5,347 | 703 / 1,691 | 856 |
| A ring per site, and a busy node counts as its region's farthest | 471 | 1,054 | 761 / 1,739 | 875 |

At 6 Mbps, 4,093 segments would be 25 Gbit/s. The two changes were measured only together.

## Soak

`large/soak.yaml` filled a 24 GB disk after 365 s and never recovered. The first guess, that the disk
was merely too small, was wrong. There were two faults:

1. **With all disks full, nothing could free space.** A trim or deletion is a takeover, and every takeover
   first required a write quorum. Without an encoder it now needs one only to copy a tail, so a stream
   with a tail still waits for space. With this fix alone, 6.6 of 7.3 GB were trimmed, but the nodes
   kept 18 GB and ingest did not resume. At a quarter of the rate they grew to 9.4 GB in 774 s.
2. **Pebble stopped compacting.** Once our scheduler had refused a compaction, Pebble waited for a call
   of `Schedule` that never came. Every round of deletions flushes the index, which reached 361
   tables, and lookups became so slow that deletion fell behind.

With both fixes, the first 470 s of the workload kept 3 to 9 tables and 10.6 to 11.9 GB from 195 s on,
and 2.6 to 3.1 GB at a quarter of the rate. Recovery from all disks being full was not run again.
Disk writes were 6.3 and 17.6 bytes per acked byte, against about 3 without deletion. The object store
shares the disk, and had grown to about 6 GB by 376 s.

## Repair of a wiped node

Three runs of `large/wiped-node.yaml` on five machines at 8fad149 repaired 12 GB at 146, 157 and 146 MB/s, where
eight plain TCP connections from the two sources carried 490. The middle 30 s ran at 180 to 290 MB/s; the first
12 s and the last 25 s were much slower. The cause was not traced. On one machine the same code reaches the disk's
rate, so the suspects are the repair window's reaction to wide-area delay and the pacing of audits.
