# Memory over time

In `large/soak.yaml` the largest node's RSS was 254, 319, 360 and 382 MB at 315, 825, 1,335 and
1,785 s. The guess was a leak per handoff or per segment. Heap profiles refuted it: the live Go heap
was 46 MB at 157 s and 41 MB at 639 s. There were two other causes.

## The collector's headroom followed bursts

GOGC was set from the allocation since the last collection. An archive upload reads a segment at disk
speed, so the heap target kept jumping from about 115 MB to its budget of 269, and RSS between 222 and
372 MB. The rate is now averaged over 30 s. From 190 to 530 s, RSS was then 197 to 231 MB.

## glibc kept freed memory for each thread

RSS outside the Go runtime still grew. With cgo, Pebble allocates with `malloc` on any thread, and each
thread has an arena. In the soak, 25 arenas held 40 MB after 9 minutes, and 28 held 65 MB after 14,
although both caches are limited to 32 MB. With 200 streams of 200 kbps under retention, one run each:

| MB in arenas | 3 min | 7 min | 14 min |
|---|---|---|---|
| Default | 16 | 26 | 41 |
| One arena, and `mmap` for blocks from 128 KiB (chosen) | 9 | 10 | 10 |

The second row omits the memtables in use, which are now mapped separately. The two settings were not
measured apart. The release build has no cgo and was never affected, but `go build` and `go install` are.

## Result

Median RSS of the largest node in each 5 minutes, in MB; one run each, on a busy machine.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `soak.yaml` with cgo, at 83b82e5 | 195 | 208 | 220 | 208 | 205 | 215 |
| `soak.yaml` without cgo, on tmpfs, at 06f51df | 187 | 201 | 226 | 215 | 241 | 242 |
| `tenfold-growth.yaml` with cgo, at 83b82e5 | 78 | 89 | 90 | 92 | 91 | 91 |

Peak RSS, which includes the final audit's reads, was 458, 456 and 359 MiB.

The second run is not flat. One node's peer connections rose from 20 to 76 by 1,200 s and stayed there,
because a link that once needed its 8 stripes keeps them. Its live heap rose by 10 MB, mostly pooled
write buffers, which at that commit are aligned to huge pages. Both are bounded, but 30 minutes do not
show that RSS has stopped rising.

In the third run, 31 streams reconnected 55,749 times. From 170 s to 1,700 s, stored data grew from
0.95 to 8.9 GB and RSS from 78 to 91 MB, all of it by 600 s, as the register cache and Pebble's caches
filled. A first version of that workload lasted only those 600 s, and so could not show the plateau.

## What still grows

Two more soaks ran at 8027341, without cgo, on three nodes with an archive and 60 s of retention. The first had 4,800 short streams and 9,137
reconnects in 27 minutes, and the second 6,000 and 5,619 in 15. Each node gave a heap and a goroutine profile every minute, after a forced collection.
The table has the first run's medians over all nodes.

| Minutes | 2-6 | 7-11 | 12-16 | 17-21 | 22-26 |
|---|---|---|---|---|---|
| RSS, MiB | 109 | 122 | 129 | 127 | 131 |
| Live heap, MiB | 36 | 44 | 42 | 42 | 43 |
| Goroutines | 154 | 152 | 165 | 153 | 158 |
| Descriptors | 126 | 126 | 127 | 126 | 129 |

The second run sampled allocations every 16 KiB, to show small leaks. Its RSS rose from 114 to 134 MiB, and its live heap from 37 to 42.
Apart from buffers in use and pooled write buffers, these grew most, and each has a bound:

| Allocation | MiB in 8 or 9 minutes | Bound |
|---|---|---|
| Pebble's block caches | 2.2 to 3.5 | 32 MiB |
| The register cache | Up to 1 | 16,384 keys |
| Fences | 0.2 to 0.3 | About 15 MB, in two generations |
| Unrecorded ends of connections | Up to 0.3 | 10 minutes each |

So neither run shows a leak. The caches fill slowly, and the collector's headroom multiplies that in RSS, which fits a rise of 1 MB a minute.
At this rate the block caches take over an hour to fill, and no run was that long.
