# Figures of the first release

These runs are of 42c205a and earlier commits. **None describes the current code**, whose figures are in
[docs/benchmarks.md](../docs/benchmarks.md). The storms used reduced bitrates, and on one machine links without
packets. They hid slow start and loss: at 6 Mbps on real TCP, a silent loss of a region delayed this release's acks by 3.2 to 4.8 s.

Times are in ms. [workloads.md](../docs/workloads.md) defines the metrics. A is a client's round trip to its
node, and R the node's to a majority of acceptors. The baseline is commit `feb78c7`, the first with the
whole ingest path.

## On one machine

```sh
go build ./cmd/baton
./baton bench --workload workloads/NAME.yaml --report report.json
```

Nodes and clients share a virtual machine with 32 AMD EPYC threads, 128 GiB and one disk. Settings are
the defaults: fsync, three copies and TLS between nodes. Cities are uneven, and every byte is checked.
No run had a violation. Each cell lists all runs, or their range.

### Against the baseline

The baseline ran alternately with `f771a4d` on an otherwise idle machine. Commit `d463110` ran afterwards
on another.

| `regional-storm`: 8,000 streams of 32 kbps move in 10 s | Baseline | `f771a4d` | `d463110` | Target |
|---|---|---|---|---|
| `max_ack_delay_ms` p99, moved streams | 17,044; 17,549; 28,594 | 677; 752; 755 | **651; 671; 808** | 900 |
| The same, streams that lost only a replica | 12,257; 13,577; 22,014 | 352; 355; 363 | 344; 349; 378 | 600 |
| `resume_ms` p99 | 16,548; 16,796; 24,536 | 600; 668; 690 | 556; 570; 701 | 3A + 2R + 150 = 610: **missed in half the runs** |
| `resume_ms` max | 17,582; 18,083; 27,985 | 715; 800; 821 | 665; 705; 908 | 2,000 |
| `read_lag_ms` p99 | 1,328; 2,224; 6,875 | 118; 134; 138 | 118; 130; 138 | 300 |

The baseline saturates the machine, so its runs are invalid for harness lag. The round trips alone allow
an ack delay of about 460. The rest is mostly the CPU queue when one node's 1,600 streams move at once:
the storm needs about 20 of the 32 threads. The three runs that miss the resume target waited 37 to 112
CPU seconds for the host. Runs in which the host withheld over 600 were mostly invalid, with a p99 of up to 42 s.

![Ack delay in each second of the storm: the baseline's best run and the worst of f771a4d](storm.svg)

| `cpu`: 200 streams of 6 Mbps and 4 of 24 | Baseline | `f771a4d` | `d463110` | Target |
|---|---|---|---|---|
| Streams per core | 80; 82; 82 | 140; 144; 146 | **140; 146; 150** | 120 |
| Bytes per acked byte, to disk / between sites, at most | 3.061 / 2.040 | 3.012 / 2.006 | 3.012 / 2.006 | 3.1 / 2.05 |
| Peak RSS in MiB, with 80 owned streams | 347 to 365 | 389 to 405 | 393 to 429 | 512 |
| Steady ack p99 | 92; 94; 872 | 96; 106; 438 | 96; 96; 96 | 105 |

The computed floor with TLS is 294 to 354 streams per core (`go run ./roofline` in `peerbench/`);
[cpu.md](cpu.md) has the experiments. The figure depends on the machine. On a busier one,
a 15 s variant of `c2f779a` gave 73 to 81, and 70 to 79 with `--client-tls`.

### Other workloads

Rows marked * ran on an 8-core machine, and rows marked † beside other load, at or shortly before their commit.

| Workload | Commit, runs | Result | Target |
|---|---|---|---|
| `regional-storm-1s` | d463110, 3 | `resume_ms` p99 1,221 to 1,775; max 1,645, 1,812 and 2,354. The machine is saturated. | Max 2,000: **missed in one run** |
| `silent-region-loss`, 4,000 moved | 5c7a29a, 3 | `max_ack_delay_ms` p99 1,623 to 1,939, and 2,136 to 2,835 at 6 Mbps; `resume_ms` max 1,275 to 1,806 | 3,000 |
| `disk-limit`, 1 GB/s of writes | c2f779a, 6 | Ack p99 97 to 98, on a disk that `dd` drove at 1.5 to 2.4 GB/s | 450 at 75% of the limit |
| Fewer streams, at 78% of `dd`'s 0.8 GB/s † | 9077378, 3 | Ack p99 99 to 100. The disk's limit varied twofold within a minute, so this is weak evidence. | The same |
| `steady` * | 2c0e09c, 1 | Ack p99 is the round trip to the nearest region plus 17 to 23; read lag p99 43 | Plus 25; 300 |
| `reader-fan-out` * | 2c0e09c, 1 | 1,000 readers: lag p99 44; ack p99 27, and 33 for unread streams. At c2f779a, 2.1 wide-area copies for 4 sites | One copy per site |
| `slow-uplink` * | 2c0e09c, 1 | No reconnect | None |
| `cellular-churn` * | 8fad149, 1 | `resume_ms` p99 801, max 1,205 | 2,000 |
| `zombie-owners` * | 2c0e09c, 1 | 1,200 resumes, max 916; bystanders' ack delay at most 742, with no reconnect | No disturbance |
| `rolling-restart` * | 8fad149, 1 | `max_ack_delay_ms` p99 269 | 600 |
| `scripted-faults` * | 8fad149, 1 | `resume_ms` max 2,715 and read lag max 2,748. The slow resumes span a restart of all nodes, or a refusal by an isolated one. | 2,000: **missed**; 3,000 |
| `random-faults` * | 8fad149, 1 | `resume_ms` p99 1,302, max 3,645. The slow resumes meet a second fault. | 2,000: **missed** |
| `isolation/`: `slow-disk`, `failed-route`, `slow-readers` † | 9077378, 1 | Bystanders' `max_ack_delay_ms` p99 254 to 261, which is their start | No delay |
| `isolation/`: `burst`, `backlog`, `slow-links` † | 9077378, 2 or 3 | The same: 771 to 994, 833 to 950, and 851 to 1,290 | No delay: **missed** |
| `large/overload` for 16 s † | 9077378, 1 | Admitted streams' `max_ack_delay_ms` p99 646; peak RSS 559 MiB | Promises kept |
| `large/wiped-node`, with the other four nodes on tmpfs † | 193eed2, 3 | 12.3 GB repaired at 495, 516 and 726 MB/s, or 331 to 420 with detection; `dd` gave 434 to 662; ack p99 rose by at most 4 | Half the limit; 100 |

### Against NATS JetStream

`go run ./compare` in [peerbench/](../peerbench), which lists the differences in setup. Three sites,
201 streams of 6 Mbps, one run (d463110).

| System | Resume p99 after a kill | Streams per core | Ack p50 / p99 |
|---|---|---|---|
| Baton | 399 | 125.6 | 56 / 101 |
| JetStream, without fsync or TLS | 11,888 | 31.0 | 42 / 84 |

Resumes are 30 times shorter, against a target of 10. Streams per core are 4.1 times higher, which
**misses** the target of 5.

### Media

Percent of one core per 6 Mbps stream, on a busy machine, from
`go test ./e2e -run '^$' -bench 'EncoderIngest|HLS' -benchtime 1x`.

| Process | Runs | RTMP | SRT |
|---|---|---|---|
| The agent (target: 5) | 3 to 6 | 1.8 to 2.0 | 2.0 to 2.2 |
| The owner of a direct stream | 3 | 1.7 to 2.0 | 1.3 to 1.4 |
| All five nodes of a direct stream | 3 | 3.7 to 4.1 | 2.3 to 3.2 |

One HLS viewer per stream added 0.3 in one run, which is within the noise.

## On separate machines

These runs used virtual machines on shared AMD EPYC hosts (CPU steal 5 to 9% on average, up to 45%),
default settings, and TLS for clients too. Delays were applied below TCP, by tunnels that use the
machine's own cores (BBR, 60,000-byte MTU). Clients ran on other machines in their home regions with
`baton bench remote`, which checks every byte. Times are in ms, and each row is one run.
[real-machines.md](real-machines.md) has the runs that failed, and the fixes.

### Durability

Five sites of one 2-core machine, 20 to 120 ms apart, with 440 streams and about 2,500 acked chunks
per second (83bcd3c).

| Fault | Result |
|---|---|
| Power loss in one site, then in all at once | No violation, with direct and with buffered I/O. None at d463110 either, with 320 streams and no added delay. |
| A filesystem with 0 bytes free | No violation; the longest ack delay was 776 |
| A site destroyed | No violation. `declare-lost` took 37 s; after a second site was destroyed, every acked byte was still readable |

### Repair

`large/wiped-node.yaml` on five machines, three runs (8fad149): 12 GB were repaired at 146, 146 and 157 MB/s,
detection included. Plain TCP from the two sources carried 490 MB/s, so this **misses** half the link limit, for an
untraced reason. Ack p99 per second was about 83 before, and at most 123, 156 and 194 during the repair.

### Covey's rate per server

8-core servers in 15 cities of unequal size and 5 regions, 40 to 120 ms apart. Streams have 6 Mbps.
One region is killed at 20 s of 35.

| Servers × streams | Commit | Gbit/s | Steady ack p50 / p99 | `resume_ms` p50 / p99 | Peak RSS before the kill, mean / max MiB | After, max | Violations |
|---|---|---|---|---|---|---|---|
| 30 × 40 | bab7889 | 7.2 | 92 / 232 | 557 / 931 | 317 / 343 | 345 | 0 |
| 30 × 67 | 867a94a | 12 | 99 / 1,065 | 611 / 1,477 | 213 / 505 | 689 | 0 |
| 60 × 67 | e7acfbc | 24 | 107 / 4,744 | 870 / 3,787 | 350 / 508 | 742 | 0 |
| 120 × 67 | ad74d01 | 48 | not recorded | not recorded | 392 / 626 | 990 | **audit incomplete** |

At 67 streams these machines' network is the limit. A server must receive 1.2 Gbit/s, and 1.5 after the
kill; plain TCP between all servers at once received 0.7 to 2.4 Gbit/s each. Baton used about one core of
eight at every size, and syncs took 1 ms.

Only the 867a94a run has congestion-aware placement. Its slowest resume took 1,823, but it left about a third
of the third copies to repair, and 2 of 24 surviving servers **missed** the 512 MiB target. The audit of the
120-server run slowed down and was stopped at 6,936 of 8,040 streams. Two probable causes are fixed
([read-path.md](read-path.md)), but neither that run nor a larger one has followed.

### Covey's counts

`workloads/large/covey-600-nodes.yaml` on 60 8-core machines: 600 nodes in 30 cities, 40,000
broadcasters at 8 kbps and 20 at 6 Mbps. A region is killed over 10 s and 8,020 broadcasters move,
many of them twice. No run had a violation or a missing sample.

| Run | Handoffs | `max_ack_delay_ms` p99, moved / lost a replica | `resume_ms` p99 / max | `resume_ms` max at 6 Mbps | Peak RSS MiB |
|---|---|---|---|---|---|
| e7acfbc | 11,256 | 777 / 499 | 1,554 / 2,072 | 751 | 309 |
| e7acfbc, five cities 15 ms farther | 11,343 | 856 / 600 | 1,626 / 1,951 | 827 | 303 |
| ad74d01, five cities 15 ms farther | 11,403 | 875 / 560 | 1,619 / 2,216 | 840 | 308 |

The 8 kbps streams send one chunk per second, so their `resume_ms` includes up to 1 s without a chunk to
ack, and their ack delay is lower than a continuous stream's would be.

### Cost per node as the cluster grows

Means over all nodes, with ten processes per machine and 67 streams of 8 kbps per node (e7acfbc).
Every stream moves to another city within 10 s. A handoff's cost is the increase over steady load,
summed over all nodes; it includes the client's TLS handshake, and excludes the later audit by repair.

| Nodes | Idle cores | Idle messages/s | Idle RSS MiB | Peer connections | Cores under load | Messages per handoff | CPU ms per handoff |
|---|---|---|---|---|---|---|---|
| 50 | 0.027 | 78 | 51 | 107 | 0.161 | 40.2 | 12.0 |
| 150 | 0.032 | 88 | 67 | 224 | 0.152 | 40.8 | 12.8 |
| 300 | 0.035 | 90 | 83 | 380 | 0.155 | 40.8 | 12.8 |
| 600 | 0.037 | 101 | 114 | 698 | 0.150 | 41.3 | 13.4 |

The cost of a handoff is nearly flat. Each further node adds one connection and 0.11 MiB to every other.

**Extrapolation, not measured:** at 2,000 servers and 400,000 streams, a node has about 2,100 peer
connections and 270 MiB when idle. Its 200 streams of 6 Mbps need 3.6 Gbit/s in, 2.4 Gbit/s out,
450 MB/s of disk and about 3 cores. Losing a fifth of the servers in 10 s causes 5 handoffs per second
on each other node, or 210 messages per second and 0.07 cores; the runs above had 6.7.

### Fault suites, simulator and soak

The workloads ran with plain `baton bench` on the 32-thread machine, beside other load.

| Run | Commit | Result |
|---|---|---|
| `large/fault-suite.yaml` | 4b2fd98 | 16,541 handoffs and 217 node faults; no violation, with each site's disks removed in turn |
| `large/replace-every-site.yaml` | 2c0e09c | Adding five sites took 6 s and removing five 57 s; no violation; `max_ack_delay_ms` p99 1,003 |
| 1,008,000 new simulator seeds | e96a8dc | No failure. Seeds that reached a tail copy: 390,802; an adopted unchosen record: 79,021; a non-authoritative reply: 634,937; a superseded incarnation: 258,350. [Earlier runs](simulator.md) each found a few faults, so rarer ones may remain. |
| `large/soak.yaml`, 30 minutes | 193eed2 | 39 GB and 15,286 handoffs; no violation; `resume_ms` p99 849 and max 2,193; 3.18 disk bytes per acked byte |
| `large/tenfold-growth.yaml` | 193eed2 | 56,079 reconnects; no violation; `resume_ms` max 1,936 |

Medians over 5 minutes, of the largest node:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Soak: RSS in MB, release build | 175 | 194 | 209 | 242 | 245 | 251 |
| Soak: RSS in MB, build with cgo (83b82e5) | 195 | 208 | 220 | 208 | 205 | 215 |
| Soak: goroutines | 277 | 264 | 274 | 285 | 278 | 288 |
| Soak: file descriptors | 180 | 178 | 183 | 191 | 188 | 192 |
| Soak: disk of all nodes in GB | 9.1 | 12.8 | 13.4 | 13.1 | 13.0 | 13.1 |
| Tenfold growth: disk of all nodes in GB | 0.8 | 2.4 | 3.9 | 5.5 | 7.0 | 8.3 |
| Tenfold growth: RSS in MB | 84 | 105 | 107 | 110 | 115 | 115 |

The release build's RSS **still rises by about 1 MB a minute** at the end of the soak. Profiles show bounded
caches, buffer pools and peer connections filling, and nothing that grows per handoff or segment.
