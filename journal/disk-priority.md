# Commits get the disk first

240 streams that lost a region were 0.9 s late on tmpfs, and 10 to 20 s late on one virtual disk that all nodes shared.
The disk carried two copies, so [the priorities](lateness.md) should have made third copies trail.

## Reproduction

A virtual disk has one queue for writes, reads and syncs. The model's disks had a separate limit for appends, which register writes bypassed, and so
did `slow_disk`. `world.Disk.Device` and the fault `shared_disk` have the one queue. With them, both reproduce the case without a busy host.

## Where a commit waited

| Candidate | Finding |
|---|---|
| The store's batches | All appends share one queue and its syncs, including third copies and repair. Reordering them cannot help a shared device: the bytes in front are those of other nodes. Unchanged. |
| Index, registers, deletions | The index is written without a sync, registers have their own, and a deletion is a barrier without bytes. They share only the device. |
| **The queue was taken for latency** | A node times a register write, and subtracts its own pending bytes. The rest of the queue looked like a slow sync. No window shrank, and a slow sync even enlarges one. |
| **Slow disks caused rolls** | After 0.8 s every node reported a slow disk, one after another, and owners rolled away from their own. A writer without its own copy needs all three, so the load rose. |
| **A window has a floor** | One chunk in flight carries a whole stream, and 15 nodes have over 100 links. |
| Reads | The scrubber took 0.2 of a copy at first. A copy that trails by 1 MiB is read back, so it costs twice its size. |
| Replica roles | Gaps between large batches looked like silence, which made the third copy a required one. |

`e548b14` changed nothing else in `node/storage` that concerns load.

## Choice

Optional traffic has its own, pessimistic signal (`flow/disk_excess.go`): any rise of the latency that register writes meet too. Required traffic keeps the optimistic one, because
a wrong guess there would stop commits. A pacer (`flow/disk_pacer.go`) stops optional traffic while that signal lasts, and then limits its rate. A latency counts as the disk's own, and can
mark it as slow, only once it has been steady with optional traffic stopped.

The model has 15 nodes and 120 streams on one device for 2.3 copies, from 6 s before the storm. Figures are p99s in ms, on one or two seeds. Each row adds to the one above.

| Change | Before the storm | Moved; others | Rolls before it |
|---|---|---|---|
| None (30 nodes, 240 streams) | 1,947 | 7,105; 6,011, and 18,000 after 20 s | 116 |
| The pacer, and a slower scrubber | 836 | 3,345; 2,419 | 72 |
| A queue makes a node delayed, and not its disk slow | 284 | 1,643; 1,044, and 1,981 later | 13 |
| A ramp is no latency; 4 s between probes; paced copies eject nobody | 273 | 1,570; 1,113, and 278 later | 0 |
| A replica that trails is not the standby. Its takeover dialed a lane for the tail, in 500 ms. | 273 | 880; 790 to 1,200 | 0 |
| Final, 8 seeds | 296 | 1,004 to 1,796; 736 to 842 | 0 |
| Fast disks | 123 | 689; 226 | 0 |

The others stay well above fast disks. A third copy that trails cannot mask the loss of the second, so streams whose second copy was in the lost region wait 0.4 to 0.5 s for
the detection, and then for a roll. The moved streams reach 1.8 s where their standby is such a node: it reports no owner as silent while its own sessions are stalled, and
the takeover then waits four times for a queue of 170 ms.

### Real processes

`workloads/shared-disk-storm.yaml` ran on tmpfs and four CPUs of a host with a load average of 60 to 130. The older commits had the fault injection added. Each figure is one run, and the runs did not alternate.

| Nodes | Moved; others | Handoffs, of which 16 are needed |
|---|---|---|
| 3028b0d | 16,010; 19,546 | 46 |
| e548b14 | 12,510; 14,795 | 28 |
| Before this change; invalid for harness lag | 17,251; 16,085 | 93 |
| With it | 871; 550, and 1,450; 914 | 16, and 16 |
| With it, and no limit on the disk | 1,158; 1,263, and 1,497; 899 in a shorter run | 23, and 20 |

The runs end 14 s after the shortage, when 2.8 of 3 copies are written. In the model the rest follows within 30 s. The host's lack of CPU time does not trigger the pacer: the signal passed 20 ms in 1 of 2,722 ticks.

### One slow disk

| Fault | Model, 1 of 30 servers: worst of its streams; p99 of the others | Real processes, 1 of 20: the highest p99 of any second after the fault |
|---|---|---|
| Syncs of 800 ms | 259; 262 | 273, and the worst chunk 379 |
| A third of the throughput, and on real processes under a fifth | 254; 211 | 284 |

No session moves; the owner rolls away from its own copy. Over the whole real runs, the p99 of the other streams' worst delay is 752 and 981 ms. In the first that is the start of the streams, and the second was not broken down.
Two earlier runs with four times the bitrate of the others were invalid for harness lag.

## What failed

- **Any latency that is steady for 2 s is the disk's.** With 2.2 of 2.3 copies in use, a queue stays level for longer. The nodes then reported slow disks, and the delay grew to 1.5 s.
- **A step followed by a second within 25%.** It worked in the model. The real store completes whole batches, so a queue also rises in steps: 3.0 and 3.6 s on real processes. Only the first step of an
  episode now counts, and the latency must repeat within 3%.
- **The pacer on all excess latency**, also where register writes bypass the queue. The windows already control that queue, and third copies then trailed until admission closed new sessions.
- **Backlogs yield to the signal too.** Keyframes waited: 386 against 272 ms, and no gain in the storm.
- **A fixed growth of the rate.** 32 KiB/s each second is too much for a hundred links together, and too little for one with 80 streams.

## What remains

With a separate device for each node, at 2.7 copies on average, the storm gives the nodes nearest to the lost region more required copies than they carry. Moves are then needed: the medians of 7 seeds are 1,463 and 860 ms, and single seeds of earlier versions reached 3 s.
In the last such measurement at 2.3 copies, some nodes were 2 to 6 s late until the shortage ends. Before, both collapsed to over 18 s, with 5 to 25 bytes sent per acked byte.

## Control loops 11 and 12

Each was switched off in the model. Figures are from one to three seeds.

| Without | Result | Decision |
|---|---|---|
| 11, the ceiling of all links together | Link overload 1.2: 839 against 501 ms in the burst. A silent replica whose third copy trails: 4.2 s, against a limit of 1.4. | Kept |
| 11, the ceiling of one link | Five scenarios and six tests of `core/flow` are no worse. | Kept for now. It exists for packet loss at a receiver, and no workload on packets was measured. It is the first candidate for removal. |
| 12, replica roles | Link cut: the worst stream has 10.7 against 8.0 s. The shared disk's others have 999 against 842 ms, and a silent replica exceeds its test's limit. | Kept |

The pacer adds a loop.

## A latency that varies

The rule "steady for 10 s" never accepted a latency that varies ([K1520](bugs/k1520-variable-sync-time.md)). `flow/disk_baseline.go` replaces it: after an excess has recurred for 2 s, the node reports a queue on purpose, until the
latency has reached no new low for 3 s and 16 syncs. It then tolerates the peak plus the spread. The rule for a step stays, because it finds a slow disk within 2 s.

The figures are from the simulator: 3 nodes and 10 streams for a varying disk, and 15 nodes and 60 streams for a shared device.

| Attempt | Result |
|---|---|
| None | Third copies trailed by 53 to 112 s after 115 s, in 13 of 18 cases. |
| Sample only appends | With optional traffic stopped, a third replica has none, and measured 0. The register probe now counts too. |
| Leave the reported queue of an append as it was | Repair stayed below 1 MB/s at 50 to 200 ms. The allowance is now up to twice the recent peak of the probe, and not the whole tolerance, which may include a queue in the store. |
| Two periods of 1.5 s | A device for 1.8 copies was accepted while its queue grew: 2.2 bytes sent per acked byte, against a limit of 1.2. A measurement now spans 16 syncs, which a growing queue never allows. |
| Keep the highest result, and never revoke it | **A ratchet** on a device for 2.4 copies. The first period included the draining queue, optional traffic then stood at the tolerance, and acks went from 0.14 to 6.5 s, with 65 rolls. |
| Restart at each new low, and revoke a tolerance under which the latency stands (kept) | Acks on that device stay at 0.09 to 0.24 s, with no roll. Third copies get about 15% less in the first two minutes. |
| Skip the measurement after a confirmed step | No effect on slow phases. |

In the tests, third copies now trail by over 2 s in under a sixth of the time, and for most distributions never. On four further seeds the same holds, except for 100 to 500 ms on all disks, with up to 22%. In one of them repair
took over 100 s at a constant 200 ms on all disks. The load model passed, but only by its best seed of three.

**A cost that remains:** in its storm on full disks, the medians of ten seeds rose with this change. The p99 during the shortage is 0.8 to 0.9 s in place of 0.37, and third copies trail by 4.3 to 4.8 s after 30 s with ample
disks, in place of 0.07. Five seeds before and after that commit show the step. It is the open bug [K1810](bugs/k1810-third-copies-after-a-disk-shortage.md).

### Latencies that last for seconds

A tester (a model) then drew a new sync time for each disk every second, from 5 to 300 ms: 90% of the acked bytes lacked a third copy after 90 s. A measurement of 3 s has three such draws, and a high one counted as a standing queue.
A measurement now lasts six times as long as its longest high phase, and so must a standing queue. The lag after 90 s, in four seeds, fell from 23 to 74 s to at most 11 s, and the tester's script passes. Of 20 seeds, two still trail by over 20 s, which is an expected failure. Its variant of 5 to 100 ms
still fails, with 225 of 337 MB, and so does a ramp of 20 s on all disks.

A shorter backoff after any measurement with a high peak fixed both in the simulator. It was rejected: on a device for 2.15 copies, acks then rose to 6 s within 150 s.

The cost is on a shared device that the required copies nearly fill. These are the highest p99s of acks per 40 s, from 40 to 280 s, in one seed:

| Copies that the device carries | Before K1520 | First version | Now |
|---|---|---|---|
| 2.08 | 193 s | 155 s | 10.5 s |
| 2.12 | 19 s | 47 s | 43 s |
| 2.15 | 0.28 s | 0.61 s | 0.94 s |
| 2.2 to 2.3 | 0.18 to 0.2 s | 0.29 to 0.39 s | 0.4 to 0.49 s |
| 2.55 | 0.19 s | 0.26 s | 0.24 s |
