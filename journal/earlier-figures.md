# Figures from before release 0.4

These come from a dozen commits, each named beside its figures, and explain the decisions that link here.
[The benchmarks](../docs/benchmarks.md) have the current ones.

Times are in ms unless stated, and [workloads.md](../docs/workloads.md#report) defines the metrics. A cell lists every run,
or their range, so a lone figure is a single run. **Bold** marks a missed target.

## Regional storm on separate machines

`large/reference-storm`, [prepared](../docs/workloads.md#across-machines) for 30 servers of 8 cores and 20 load machines of 6. Each server
owns 67 streams of 6 Mbps with keyframes. Clients use TLS and CUBIC, and nodes BBR. Round trips of 40 to 120 apply below TCP, and 40 more
for clients. After 18 s of 34, one region's servers drop all that they send, and its 402 streams move. The builds alternated, each with its own clients.
`e548b14` is the unreleased commit from which the load policy comes. Every byte was audited, and every run was valid, without a violation.

The machines are virtual, with an MTU of 60,000, which favors TCP. A server can send about 1.2 Gbit/s, and needs 1.0 after the fault.
Their hosts withheld up to 0.7 cores from the median server, and about 4 from the worst.

| | `e548b14` | `70b73d43` | With `early_takeover` | Target |
|---|---|---|---|---|
| Moved streams' `max_ack_delay_ms` p50 | 964, 803, 842 | 783, 775, 799 | 684, 656, 705 | |
| The same, p99 | 2,489; 1,367; 1,216 | **1,149; 1,231; 1,172** | **1,252; 1,354; 1,210** | 1,000 |
| The same, max | 7,430; 1,511; 1,340 | 1,296; 1,781; 1,577 | 1,488; 1,936; 1,453 | 2,000 |
| p99 in the two neighboring regions | 2,423; 845; 872 | **907; 1,133; 1,444** | **1,094; 1,197; 1,256** | 700 |
| p99 in the two distant regions | 1,673; 661; 647 | **842**; 630; **704** | 617; **780; 1,065** | 700 |
| `read_lag_ms` max | 3,372; 4,441; 3,268 | 2,152; 2,746; 2,594 | 2,294; 2,662; **3,670** | 3,000 |
| Streams per core, with the start-up | 67, 76, 79 | 80, 89, 83 | 87, 91, 82 | |

In larger clusters each server runs four nodes with 67 streams each, at a lower bitrate. These runs are of `ca5a2241`, and were valid without a violation.
[The journal](storm-time.md) has their phases.

| Nodes; streams | Cores withheld from the median server | Moved p50 | Moved p99 | Neighbors' p99 | `resume_ms` max | `read_lag_ms` max | Ready after |
|---|---|---|---|---|---|---|---|
| 300; 20,100 of 1 Mbps | 0.8 | 789, 803 | **1,224; 2,666** | **1,144; 2,010** | 870; **2,732** | 1,045; 966 | 4 s |
| 600; 40,200 of 1 Mbps | 1.8 | 1,708 | **5,819** | **5,496** | **10,412** | 2,286 | 5 s |
| 600; 40,200 of 1.5 Mbps | 1.9 | 2,456 | **12,792** | **14,680** | **40,509** | 1,965 | 8 s |

In the next runs each of 30 servers with 6 cores owns 40 streams, and one server's link falls to 200 Mbit/s instead. Each pair slowed another server.

| | `e548b14` | `5683883` | Target |
|---|---|---|---|
| The worst ack delay of any stream, at that fault | 1,562; 1,181; 2,045 | **1,923**; 1,402; **1,505** | 1,500 |
| `read_lag_ms` max | 4,994; 4,133; 4,745 | **5,752**; 2,733; 2,720 | 3,000 |
| Readers' `start_ms` p50, at round trips of 40 to 160 | 907, 950, 894 | 742, 698, 726 | |
| Streams per core | 62, 63, 63 | 57, 57, 58 | |

## Load model

These are medians of five seeds in [virtual time](../docs/testing.md#load-model-and-budgets), so no hardware applies. The rows on 180 nodes, shared disks and cut links are from `5683883`, and the others from `2e53e667`.
`go test ./internal/testkit/performance -v -measure -timeout 40m` prints every current figure. Delays are percentiles of each stream's worst ack
delay. The model is optimistic: the first row is the storm of the previous section.

| Scenario | Figure | Value | Target |
|---|---|---|---|
| Reference storm, 30 nodes with 67 streams each | p99 of moved streams; of others | 997; 708 | 1,200; 1,000 |
| With 40 streams each, and three slow nodes | The same | 1,428; 1,014 | 3,000; 2,500 |
| Storm of 2,000 small streams | The worst moved stream | 1,991 | 2,400 |
| Storm on 60 hosts whose CPU capacity varies | p99 of moved streams; of others | **2,213; 1,858** | 1,000; 700 |
| Storm on 180 nodes with 10 streams each | Rolls; dials per node | 3.9; 28 | 10; 40 |
| One server's links fall to 200 Mbit/s | Its worst stream; p99 of others | **1,757**; 234 | 1,500; 700 |
| One server has a slow CPU; a slow disk | Its worst stream | 1,158; 524 | 1,500 |
| Neighbors lack CPU time; and a region fails just then | Their worst stream | 1,483; **1,790** | 1,500 |
| All nodes share a disk for 2.3 copies, and a region fails | p99 of moved streams; of others | 1,521; 767 | |
| All links are cut for 5 s | Handoffs of 300 streams | **222** | 150 |
| 1.2 times the capacity of CPUs; links; disks | Sustained p99 of established streams | 396; 532; **553** | 550; 700; 550 |
| 8 times | The same | **2,216**; 528; 383 | 700 |

## Quick comparison

`scripts/bench-quick` of each commit ran alternately on an otherwise idle virtual machine with 32 cores of AMD EPYC. `9c3aafe` precedes the load policy,
and is [about as fast as 0.3](quick-comparisons.md). Delays are the p99 of each stream's worst one. Every run was valid, without a violation. Bold marks what became worse.

| Workload | Figure | `9c3aafe` | `278960d` |
|---|---|---|---|
| `region-loss` | Acks of moved streams | 897, 849, 827 | **954; 1,000; 939** |
| | Reads | 1,349; 1,344; 1,196 | 1,029; 1,050; 990 |
| | Rolls | 178, 177, 182 | 93, 92, 93 |
| | CPU seconds | 119, 91, 92 | 101, 98, 97 |
| `small-streams` | Acks of moved streams | 412, 412, 414 | **421, 426, 425** |
| | CPU seconds | 173, 171, 180 | 162, 162, 158 |
| `narrow-uplinks` | Acks after a reset | 3,982; 3,740; 3,926 | 1,733; 1,742; 1,741 |
| | Acks after delayed bytes, at any node | 4,305; 4,503; 4,329 | 1,550; 1,577; 1,518 |
| | The same, at the same node | 1,330; 1,392; 1,496 | **2,540; 2,569; 2,473** |
| | CPU seconds | 112, 86, 85 | 54, 54, 59 |
| `slow-servers` | Acks of moved streams | 1,226; 10,142; 4,087 | 1,048; 797; 915 |
| | Acks in the slow servers' cities | 1,309; 1,358; 1,124 | 1,023; 1,189; 1,128 |
| | Reads | 13,539; 15,534; 14,559 | 1,235; 1,219; 1,461 |

`cellular-churn-narrow` ran in the same way on tmpfs, against the withdrawn `e548b14`. These are the worst ack delays of each group.

| Group | `e548b14` | `e4294a3` |
|---|---|---|
| `reset` | 1,579; 1,512; 1,595 | 1,500; 1,505; 1,522 |
| `blackhole` | 1,306; 1,277; 1,247 | 1,240; 1,210; 1,020 |
| `delay` | 2,376; 2,370; 2,486 | **2,933; 2,667; 2,535** |
| `same_node` | 1,985; 1,974; 2,010 | **2,169; 2,147**; 1,927 |

## Method on one machine

```sh
go build ./cmd/baton
./baton bench --workload workloads/NAME.yaml --report report.json
go test ./e2e -run '^$' -bench NAME -benchtime 1x -timeout 1h -v   # for BenchmarkNAME
```

In all the sections below, nodes and clients share a virtual machine with 32 AMD EPYC threads, 128 GiB and one disk.
Settings are the defaults: fsync, three copies and TLS between nodes. `baton bench` checks every byte. Workloads in
`packets/` run the kernel's TCP over [emulated links](../docs/workloads.md#on-packets), with TLS and CUBIC for clients.

A *busy* host also ran other jobs, at up to several times its CPUs, so only large differences mean anything there.
Each figure is from the commit named, or else from the one that added the feature, and was not remeasured since.

## Against the second release

The versions ran alternately on a machine of their own, with `zombie-owners` and `cellular-churn` at once.
No run had a violation. Bold marks outliers, invalid runs, and misses of the 2 s for a resume or the 3 s for a read.

| Workload | Figure | `39bfb1f` | `782e1b4` |
|---|---|---|---|
| `cpu` | Streams per core | 128, 136, 127 | 119, 131, 134 |
| | `steady_ack_latency_ms` p99 | 96, 97, **216** | 97, 97, 97 |
| | The same, on a second machine | 97, 97, 97 | **1,607; 212; 155** |
| `zombie-owners` | `resume_ms` max | 369, 400, 318 | 377, 345, 400 |
| | `read_lag_ms` max | 465, 406, 411 | 383, 385, 381 |
| `cellular-churn` | `resume_ms` max | 975; 1,054; 1,036 | 951; 1,089; 928 |
| | `read_lag_ms` max | 268, 271, 258 | 267, 269, 257 |
| | `max_ack_delay_ms` max | 2,499; 2,398; 2,880 | 2,380; 1,865; 2,013 |
| `silent-region-loss` | `resume_ms` max | 810; 1,190; 611 | 907; 1,667; 1,217 |
| | `read_lag_ms` max | 1,067; 1,063; 952 | 1,257; 1,590; 1,415 |
| | `max_ack_delay_ms` max | 1,062; 1,462; 966 | 1,266; 1,959; 1,508 |
| | Streams per core | 2.76, 2.68, 2.80 | 2.49, 2.48, 2.45 |
| | CPU seconds that the host withheld | 44, 21, 2 | 3, 120, 64 |
| `regional-storm`, on the second machine | `max_ack_delay_ms` p99, all streams | 3,720; 1,484; **27,637** | 1,821; 4,056; 946 |
| | `resume_ms` max | **4,632**; 1,012; **23,228** | 1,594; **3,288**; 689 |
| | `read_lag_ms` max | 2,557; 701; **17,392** | 936; 947; 1,061 |
| | Streams per core | 3.32, 3.60, 2.86 | 3.34, 3.31, 3.24 |
| | `harness_lag_ms` p99; a run above 50 is invalid | **393; 61; 5,644** | **120, 75**, 34 |
| | CPU seconds that the host withheld | 157, 172, 164 | 153, 132, 27 |

Only one run of `regional-storm` is valid; all runs of the other workloads are. In `silent-region-loss`, `782e1b4` serves 10% fewer streams per core.

Some `cpu` runs ack slowly although the host withholds no CPU time, and more often than with `39bfb1f`. The cause is not known.
It is not the chunk files' preallocation: with today's 16 MiB instead of its 8, `782e1b4` had a p99 of **181**, 97 and **1,978** on the first machine, and 121, 130 and 107 streams per core.
The scrubber reads open segments, about 730 MB beside 13,490 written at `d5a3f90`, so a disk at its limit has 5% more to do.

## Handoffs

Idle host.

| Workload | Figure | Runs | Target |
|---|---|---|---|
| `packets/reference-storm`: 300 streams of 6 Mbps on 30 nodes | `established_ack_delay_ms` p99, moved streams | 932, 915, 903 | 1,200 |
| | `startup_ack_delay_ms` p99 | **713 to 791**, by group | 700 |
| | Worst read delay; of readers whose node is cut off | **1,256 to 1,297; 1,322 to 1,376** | 1,200 |
| `regional-storm`: 8,000 streams of 32 kbps move in 10 s | `max_ack_delay_ms` p99, moved streams | **580, 927**; first release 633 | 550 |
| | The same, unaffected streams | 470; 1,010; first release 333 | |
| `regional-storm-1s` | `resume_ms` max | 995; **2,193** | 1,000 |
| | `max_ack_delay_ms` p99, moved streams | 1,008; 1,754; first release 1,412 | |
| `silent-region-loss` | `max_ack_delay_ms` p99, moved streams of 6 Mbps | 1,247 | 3,000 |
| `packets/false-moves` | Reconnects among 100 streams, on a busy host | 0, 0, 0 | 1 |

Three [further runs](handoff-traces.md#small-streams) were on a host that withheld CPU time. The moved streams' p99 was **989** in one, and **11 s** in an
invalid one. In the third, `packets/reference-storm` **stopped acking before its fault and did not recover**; the cause is unknown.

The next workloads ran at the same time on one disk, three times each.

| Workload | Figure | Runs | First release | Target |
|---|---|---|---|---|
| `packets/stalled-owners` | Worst ack delay | **1,521; 2,078; 1,330** | | 1,200 |
| | The same with frequent drops | **2,715; 3,392; 2,373** | | 1,200 |
| `cellular-churn` | The same, group `delay` | 3,234; 3,503; 3,075 | 1,542; 2,972; 1,498 | |
| `scripted-faults` | Worst ack delay | 2,707; 3,287; 2,353 | 3,245; 2,929; 2,922 | |

A client has no standby for 1 to 2 s after it connects, and then recovers **more slowly than the first release**. In
`client.TestReconnectPassesAFailedRegion`, on virtual time, a paused owner costs 1.9 s against 1.3, and 24 paused nodes 3.6 s against 1.3.

## CPU

```sh
TMPDIR=/dev/shm ./baton bench --workload workloads/packets/cpu-67.yaml --node-executable BATON
```

Three nodes carry streams of 6 Mbps on packets, with client TLS and three synced copies. The nodes of the two commits ran alternately on an idle host, with the same
clients. Every run was valid and audited, without a violation. Streams per core exclude the start-up.

| Workload | Figure | `3028b0d` | `02a29858` | Target |
|---|---|---|---|---|
| `cpu-67` on a disk | Streams per core | 136, 133, 129 | **177, 176, 185** | 1.6 to 2 times |
| | `steady_ack_latency_ms` p99 | 53, 53, 55 | 58, 58, 57 | 10 more |
| `cpu-67` on tmpfs | Streams per core | 128, 121, 120 | **158, 154, 167** | 1.6 to 2 times |
| | `steady_ack_latency_ms` p99 | 53, 57, 55 | 58, 59, 58 | 10 more |
| | RSS in MiB at second 10 | 204, 207, 227 | 153, 152, 152 | |
| `cpu-500` on tmpfs | Streams per core | 134, 131, 129 | **164, 165, 174** | 1.6 to 2 times |
| | `steady_ack_latency_ms` p99 | 82, 81, 82 | **108, 245**, 82 | 10 more |
| | Peak RSS in MiB | 367, 400, 381 | 461, 654, 439 | |

tmpfs costs more CPU time than a disk's direct writes. With 500 streams, third copies can trail for some seconds, which defers a few percent of the work.
[The journal](payload-buffers.md#what-remains) has the profile.

## Uplinks

Streams have 6 Mbps with 312 KB keyframes. A is the round trip to the node, and a commit takes 20 more. Ack latency counts from
a chunk's generation, so it includes the keyframe's 208 ms on a link of 12 Mbit/s. It omits each stream's first 3 s.
This table is of TCP alone, and its columns differ in both commit and host load. One `full-uplink` run was invalid for harness lag.

| In `packets/` | Link in Mbit/s, and A | Metric | `6df2b33`, idle host | `c9ecac0`, busy host | Target |
|---|---|---|---|---|---|
| `lossy-uplink` | 12, 80 | Ack latency p99 | 337, 342, 339 | 800, 387, 389 | |
| | 12, 80, 1% loss | The same | 494, 519, 516 | **813**, 550, 578 | 600 |
| | 12, 100, 3% loss | The same | 849, 832, 842 | 1,191, 1,005, **1,950** | 1,200 |
| | The same | Worst delay in the first 3 s | 1,714, 1,830, 1,996 | 1,901, 1,870, 3,190 | |
| `two-modems` | 10 + 10, 80, silent in turn | Worst ack latency; no takeover | 463, 488, 508 | **2,155**, 589, 580 | 700 |
| | 4.5 + 4.5, 80 | Ack latency p99 | 601, 595, 589 | 638, 639, 637 | 800 |
| | 5.5 + 3, 40 and 200 | The same | 671, 709, 660 | 762, 716, 850 | |
| `silent-drop` | 12, 80, drops of 0.2 and 2 s | `recovery_ms` p50; max | 271 to 278; 599 to **1,051** | 299 to 328; **647 to 676** | 620 |
| | With a new address | The same | 316 to 568; **775 to 1,251** | 585 to 617; **821 to 921** | 620 |
| `silent-drop-20s` | 12, 80 | The same | **810 to 1,227; 1,175 to 1,468** | **1,078 to 1,325; 1,293 to 1,566** | 620 |
| `full-uplink` | 6.8 with a 2 s queue, or 3% loss | Moves among 50 streams | 0, 0, 0 | 0, 0, 0 | 1% |
| `stream-start` | Unlimited, 40; R up to 90 | Worst delay in the first 3 s | 674, **726**, 670 | **804, 780, 844** | 700 |
| `varied-uplinks` | 20 Mbps over 40, 60, 0.5% loss | Ack latency p99 | 457, 432, 458 | 846, 527, 507 | |
| | 8, 80, 1% loss | The same | 871, 763, 835 | 1,152, 868, 1,655 | |
| | 9, 80, a 10 ms queue | The same | 2,510, 2,574, 2,720 | 17,963, 14,174, 17,340 | |
| | 12, 300, 0.5% loss | The same, from the start's backlog | 2,679, 3,157, 3,148 | 3,428, 2,932, 4,047 | |
| | 12, 600 | The same, from the start's backlog | 8,544, 8,512, 8,571 | 6,798, 8,210, 6,785 | |

Six later runs at `348559d`, up to nine workloads at once, were worse: an ack latency p99 of 533 to **1,199** at 1% loss and 877 to **1,247** at 3%,
and a worst latency of 496 to **2,552** for modems that are silent in turn. Two of 4.5 Mbit/s gave 616 to 637. One sample showed the host
withholding 16% of the CPU time. Whether that jitter or a change of the code is the cause is not known.

### Against SRT

`BenchmarkUplinkComparison`, as root with `srt-tools`, sends 40 s of 5.8 Mbps H.264 with the agent and with libsrt 1.5.1 without packet drop.
A cell is the p99 delay to a reader on the server, after the first 4 s, for each run. Baton's includes the commit in a second site. "Late" is the share of frames that
the reader lacks 10 s after the end. libsrt uses only the first modem. The links shared four cores of an AMD EPYC, 15 at a time for libsrt and for TCP.
The target is 1.25 times libsrt's median.

| Link: Mbit/s, A | Baton, up to six links at a time | Nine at a time | Its worst delay in the first 4 s | Baton on TCP alone | libsrt |
|---|---|---|---|---|---|
| 12, 80 | 219, 225, 232 | **266, 271, 273** | 360 | 254 | 201, 203; 1,119 in a disturbed run |
| 1% loss | **471**, 299, 300 | 322, 332, 338 | 800 | 362 | 250, 272, 280 |
| 3% loss, A = 100 | 342, 343, 356 | 374, 376, 377 | 1,082 | 748 | 344, 350, 389 |
| 0.5% loss, A = 300 | 578, 612, 666 | 621, 629, 656 | 2,202 | 1,771 | 583, 589, 621 |
| 9, 80, a 10 ms queue | 414, 422, 423 | 443, 449, 453 | 950 | 5,984 | 4,223 to 5,990 |
| Jitter of 40 ms | 258, 258, 288 | **304, 307, 318** | 898 | 291 | 224, 237, 244 |
| The same, with reordering | 266, 271, 272 | | 629 | 286 | 255, 266, 271 |
| A drop of 2 s | 2,343 to 2,385 | | 361 | 2,454 | 2,652 to 3,130 |
| Two modems, each silent for 4 s | 259, 263, 291 | | 270 | 300 | 7,430 to 8,305 |
| 4.5 + 4.5 | 287, 289, 298 | | 324 | 309 | 23 s; 22 to 25% late |
| 1% loss, UDP blocked after 15 s | 902, 915, 1,915 | | 905 | 353 | 70% late |
| 1% loss, UDP limited to 2 Mbit/s after 15 s | 1,952 to 3,358 | | 946 | 394 | 60% late |
| 16, beside an upload, which keeps 9.5 | 617, 653, 676 | 672, 675, 688 | 1,468 | 7,558 | 546, 608, 686 |
| 12, 1% loss, beside an upload | 326, 331, 331 | 346, 358, 362 | 1,044 | 3,198 | 277, 291, 293 |
| 8, beside an upload, which keeps 1.5 to 3.3 | 1,175; 1,219; **1,611** | 1,412; **3,795; 14,870** with 13% late | 2,155 | 26 s; 44% late | 825; 1,226; 1,288 |

With `--transport quic`, the last link gave 701 in one run. In `packets/uplink-cpu`, QUIC costs the nodes 1 to 5% more CPU time than TCP on a clean link,
where it is not the default, and 33 to 40% less at 1% loss.

### Live first

`scripts/measure_live_delay.py` decodes a capture time from each picture of a 6 Mbps stream with a 2 s GOP, on a busy host. Its uplink is a token bucket with no delay, and the
usual delay is 0.17 s. A reader is live once it stays within 1 s of that. Times are seconds from the link's return, in three runs at different phases of the GOP.

| Uplink in Mbit/s, and outage | Live reader is live | Reader in order: worst delay; is live |
|---|---|---|
| 7.5, 3 s | 0.6, 1.7, 1.0. Worst of SRT, RTMP and a far city: 1.8 | 13 to 14; 15 to 16 |
| 7.5, 20 s | 1.4, 0.6, 0.6 | 95 to 97; 102 to 103 |
| The same without `--live-first` | | 20; 94 |
| 7.5, 60 s | 1.4, 0.6, 0.6 | 292; 305, in one further run |
| 9, four of 10 s, each ending in another city | 0.6 to 1.9 | 23; 23 to 25 |

Every recording had exactly the captured frames. The uplink carried 1.051 to 1.056 times the payload, and 1.049 to 1.050 without the option.

`go test ./e2e -run '^$' -bench LiveFirst -benchtime 1x` adds delay and loss, with four outages of 4 s in each of three runs. Without the option, no reader was live before 5.9 s.

| Link in Mbit/s, and round trip | Live after (target 2 s) | Delay p99 before the outages; without the option, in two runs |
|---|---|---|
| 7.5, 60 ms | 0.66 to **2.95** | 0.22 to 0.30; 0.28 to 0.43 |
| 9, 150 ms | 0.67 to **2.03** | 0.25 to 0.30; 0.25 to 0.51 |
| 10, 60 ms, 1% loss | 0.54 to 1.99 | 0.25 to 0.40; 0.41 to 0.52 |
| 10, 100 ms, 3% loss | 0.86 to 1.96 | 0.34 to 0.37; 0.34 to 0.46 |

## Links between sites

Workloads of `packets/` at `0a494a6`, up to seven at once on an otherwise idle host, with their data in memory.

| `backbone-loss`: 0.1% loss | `read_lag_ms` p99 | Steady ack p99 | Target |
|---|---|---|---|
| CUBIC, BBR allowed | 107, 107, 106 | 187, 154, 159 | 400 |
| Reno, BBR allowed | 115, 105, 106 | 178, 153, 158 | 400 |
| CUBIC only | 112, 105, 108 | 185, 153, 158 | 400 |
| Reno only | 116, 108, 118 | 186, 155, 161 | 400 |
| Twice the clients and 0.5% loss, BBR allowed | 335, 479, 220 | 295, 243, 248 | |
| The same, CUBIC only | 994; 10,599; 1,215 | 1,385; 288; 375 | |

| Workload | Figure | Runs | Target |
|---|---|---|---|
| `sparse-streams` | Worst `established_ack_delay_ms` | 300, 167, 200 | 600 |
| `single-reader` | Seconds for 600 MB at 80 ms | 6.5, 5.4, 5.9 | |
| `wiped-node` | Mean repair rate in MB/s, on a link of 50 with 7.5 of live copies | 38, **24, 23** | 25 |
| | Worst `established_ack_delay_ms` of the live streams | 322, 318, 315 | |

## Overload

Busy host. The first four rows are on packets, at `e5579d2`.

| Load | Figure | Runs | Target |
|---|---|---|---|
| `isolation/slow-links` | `established_ack_delay_ms` p99 of `bystanders` | **3,367** | 500 |
| `isolation/burst` | The same | **860** | 500 |
| `isolation/backlog` | The same | 496 | 500 |
| `packets/overload-large` | The same of `established` | **1,227** | 600 |
| `cold-reads` at `f5c996f`; two of three runs were invalid for harness lag | Longest wait for a chunk | 802 to 1,543 | 3,000 |
| `BenchmarkLargeChunks`: 300 publishers with one 4 MiB chunk each | Peak RSS in MB | 790, 403, 447 | |
| `BenchmarkRequestFlood`: 500 clients on `/metrics` | Ack p99 | 70, 411, 170 | |
| `BenchmarkPauseRecovery`: streams of 64 kbps on one core, paused for 3 s | Seconds to half the ack rate | 2 to **5** | 2 |
| | Seconds to no backlog at 56 and 68% load; at 88 to 95% | 6; **over 40** | 30 |
| `BenchmarkSmallStreamOverload`: 600 such streams, and 1,600 new ones | Established ack p99 in the burst; 10 s later | **655**, 542, 512; **731 to 1,168** | 600 |
| | Streams served, at 98% load | 775 to 815 | |
| | Median time to admission or refusal | **3,370 to 3,616** | 1,000 |

## Recovery from overload

These ran on a machine of their own, with their data on tmpfs.

`regional-storm` under `taskset -c 0-19` saturates those cores. The commits alternated, each with its own clients. Every run recovered, without a violation.

| Figure | `3028b0d` | `cd3cb6e` | Target |
|---|---|---|---|
| Moved streams' `max_ack_delay_ms` p99 | 13,561; 4,611; 3,272 | 4,907; 931; 952 | |
| `resume_ms` max | **15,761; 2,394; 2,939** | **4,170**; 580; 521 | 2,000 |
| `read_lag_ms` max | **5,462**; 1,406; 894 | 1,723; 540; 445 | 3,000 |
| Shed sessions | 781, 628, 356 | 391, 0, 0 | |
| The nodes' CPU seconds | 605, 538, 524 | 538, 485, 471 | |
| `harness_lag_ms` p99; a run above 50 is invalid | **3,112; 87**; 38 | **366**, 27, 20 | |

On another machine, `17ebdf7` gave a p99 of 3.9, 3.4 and 3.6 s, and `8c816245` in turn **14.8, 11.3 and 5.1 s**, with resumes of up to **15.6 s**. All six runs are invalid for harness lag.
[The journal](cheap-starts.md) has their counters, and the CPU time of a start and of a takeover.

With 10% more streams per core, on a host that withheld CPU time, both commits recovered with a p99 of up to **37 s**.
[The journal](bugs/k17-redials-of-a-slow-owner.md#with-the-load-policy) has those runs.

The next faults last 5 s, on packets, with streams of 6 Mbps, at `278960d`. Eight such runs shared the machine with a storm on other cores.

| Fault | Figure | Runs | Target |
|---|---|---|---|
| Five nodes with 10 streams receive 2 Mbit/s, not 40 | Unacked MB 30 s later, in 18 runs | 1 to 3 | 7.5 |
| | The same 20 s later | 1 to 34, median 2.5 | |
| Ten nodes with 25 streams fill 73 to 80% of one core, and 30 busy loops join them | Seconds to the usual backlog, sampled every 5 | At most 5 in four runs | 30 |
| The same, but the nodes had filled their core and **fallen behind before the fault** | Unacked MB before; 30 s later | 62, 56; **57**, 3 | |

On a host that withholds CPU time, the link cut **misses its target**, and streams can fall behind without it.
[The journal](bugs/k18-backlog-after-a-shortage.md#with-the-load-policy) has those runs.

## Restart and repair

```sh
TMPDIR=/dev/shm go run ./cmd/baton-sim history --baton ./baton --streams 1000000
```

Five nodes, 20 to 120 ms apart, hold ended streams of 1,000 bytes on tmpfs, without live streams. One
restarts, and is then wiped. Busy host, at `e980bb4`.

| | First release, 100,000 streams | 100,000 | 1,000,000 | Target |
|---|---|---|---|---|
| CPU seconds of all nodes in the 20 s after SIGTERM | 40, 62; not finished | 3.1, 3.1, 3.2 | 6.2, 6.2, 6.7 | |
| The same, less those of 20 idle seconds | | 0.7, 0.8, 0.9 | 3.8, 4.0, 4.4 | 5 |
| The same after SIGKILL | | 0.3, 0.4, 0.4 | 4.1, 4.4, 4.6 | |
| Seconds until the wiped node is ready | 13, 18 | 3.8, 4.0, 4.7 | **39, 45, 46** | 30 |
| Seconds until the count is complete | Over 60 | 6.7, 7.0, 8.2 | 19, 21, 25 | 30 |
| Segments repaired per second | 250, 280 | 5,400 to 6,100 | 1,600 to 2,500 | |
| Peak RSS in MiB before the wipe | 176, 179 | 101 to 107 | 170 to 219 | |
| Peak RSS in MiB during the repair | 178, 202 | 313 to 339 | 343 to 365 | Flat |

Such small segments are bound by CPU. With `--archived --large-streams 80 --link 2e9` and no other history, the wiped
node copies 6.4 GB of full segments over a link of 250 MB/s, at 156 and 219 MB/s including detection.

## Two copies until the upload

The workloads in `third-copy/` ran on tmpfs of a busy host, with
`--node-config 'archive: {survives_site_loss: true, omit_third_copy: true}'`, or `false`. Uploads do not
count as traffic between sites. The storm has 10 nodes and 72 streams of 6 Mbps.

| | Three copies | `omit_third_copy` | Target |
|---|---|---|---|
| `steady`, 10 minutes, one run: bytes between sites per acked byte | 2.009 | 1.008 | 1.1 |
| `storm`: the same | 1.98 to 1.99 | 1.08 to 1.09 | |
| `storm`: highest ack delay of streams that lost a replica | 332, 402, **780** | 694, 694, **728** | 700 |
| `storm`: the same of streams that moved | 719, 722, 964 | 1,022, 1,081, 1,090 | |

## Media and requests

Busy host. `BenchmarkEncoderIngest` gives the percentage of one core per 6 Mbps stream:

| Process | Runs | RTMP | SRT |
|---|---|---|---|
| The agent (target: 5) | 3 to 6 | 1.8 to 2.0 | 2.0 to 2.2 |
| The owner of a direct stream | 3 | 1.7 to 2.0 | 1.3 to 1.4 |
| All five nodes of a direct stream | 3 | 3.7 to 4.1 | 2.3 to 3.2 |

In `BenchmarkReplayPlaylist` each 2 s segment is one chunk, so a real recording takes longer for a node's first `replay.m3u8`:

| Recording | First request to a node | Next request | 1,000 requests at once |
|---|---|---|---|
| 30 hours | 0.3 to 0.6 s | 56 to 96 ms | 0.5 to 0.7 s, with a peak RSS of 120 to 145 MB |
| 30 days | 4.5 to 6.6 s | 192 to 252 ms | |
| 5,100 sessions | 0.6 to 1.2 s | 55 to 94 ms | |

`BenchmarkPlatformRequests` gives the mean of five requests to a distant node of five cities, by the length of a 6 Mbps stream.
A quorum read takes about 80.

| Request | 10 s, HTTP | 10 s, CLI | 10 minutes, HTTP | 10 minutes, CLI |
|---|---|---|---|---|
| Get the key | 87 | 95 | 79 | 91 |
| Reset the key | 326 | 394 | 276 | 360 |
| Status with health | 180 | 216 | 184 | 214 |
| Open a read at the latest keyframe | 316 | 360 | 311 | 342 |
| Open a read at a time | 354 | 375 | 564 | 599 |

| Broadcasts and events | Figure | Result |
|---|---|---|
| `baton-sim history --archived --listings 20 --window 0 --repair-timeout 0 --streams N` | Listing one hour, 1,354 broadcasts, of 100,000 and of 1,000,000 | 358 and 313 ms; 12,285 index entries read in both |
| `baton bench`, a fifth of `regional-storm` on 30 nodes; one valid pair of four | `max_ack_delay_ms` p99 without and with `--webhooks` | 620 and 538 |
| | Delay of 7,216 events: p50, p99, max | 166, 407, 550 |

## Not remeasured

These ran only on the first release or before it, and [the journal](first-release-figures.md) has those figures:

- the cost per node as a cluster grows;
- power loss, a full disk and repair on separate machines;
- the comparison with NATS JetStream in [peerbench/](../peerbench);
- `disk-limit`, `large/fault-suite`, `large/soak` and the other workloads that this page does not name.
