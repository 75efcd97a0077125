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

By reading the code: a replica keeps a fence for each stream name that it has seen since it started (S1),
and a sweep holds the key of each local segment. Neither was among the largest differences in a profile.
