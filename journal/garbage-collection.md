# Garbage collection

Payloads are garbage-collected, so a busy node allocates over 100 MB/s against a live heap of some
tens of MB. The targets are low CPU, 512 MiB RSS, and small idle nodes.

Measured with `workloads/cpu.yaml` cut to 15 s, **once each**, on a machine that was running other
heavy work. The RSS differences are large enough to decide on. The CPU figures are not: they need
alternating repeats on a quiet machine. Setting `GOGC` turns the adjustment off.

| Option | Streams per core | Peak RSS |
|---|---|---|
| `GOGC=100` | 66.1 | 273 MiB |
| `GOGC=800` | 73.1 | 1.0 GiB |
| GOGC from the allocation rate, set every 2 s, 320 MiB budget | 88.6 | 699 MiB |
| GOGC from the allocation rate, set after each collection, 256 MiB budget (chosen) | 76.3 | 343 MiB |

A second `GOGC=100` run, on a saturated machine, gave 49.2 and 458 MiB.

The timer version (added in 94a9533, replaced in ecce519) was a wrong guess. GOGC is a ratio, so a
value computed for a small live heap overshoots when the live heap grows before the next tick. In
`rolling-restart.yaml` it peaked at 598 MiB. The last row changes both the trigger and the budget;
their separate effects were not measured.

A fixed `GOMEMLIMIT` was not tried. It makes the collector run continuously once the live heap nears
the limit, which is when a node is overloaded. With `GOGC=off` it also lets an idle node grow to the
limit. An idle node of a five-node cluster has 35 MB RSS.

## Known miss: a lightly loaded node

One 200 kbps stream reconnected 158 times in a 20 s run, and 1,579 times in a 200 s run. Peak RSS was
83 and 262 MiB. In the long run it rose by 1.8 MiB/s until 120 s, when Go forces a collection, and then
stayed at 72 to 75 MiB, so reconnects retain no measurable memory. The likely cause is that GOGC is set
from the allocation rate of startup and is only revised by the next collection. The budget still bounds it.

## A burst's GOGC outlasted the burst

A node with one 200 kbps stream grew by 1.8 MiB/s to 257 MiB, until the runtime's forced collection after two
minutes. Start-up had set a high GOGC, and only a collection revised it. It is now also revised every 4 s.

## The loop is gone

Since received buffers are recycled, only the owner's copy of a payload is garbage. Each row ran at the same time as
the adjusting loop, on a busy machine, so that both had the same noise. `cpu.yaml` was cut to 10 s.

| Option | CPU time against the loop | Peak RSS in MiB, and the loop's | Small storm: CPU time |
|---|---|---|---|
| `GOGC=200` | +0% | 318; 332 | −1% |
| `GOGC=100` | +0% | 238; 315 | +0% |
| `GOGC=100`, while the disk stalled for 5 s | +14% | 552; 432 | |
| `GOGC=75` | +3%, +5%, +2% | 210 to 224; 311 to 325 | +1% |
| `GOGC=50` | +6%, +5% | 174, 190; 308, 322 | +3% |
| `GOGC=50` and a ballast of 64 MiB (chosen) | +0%, −2%, −0% | 204 to 229; 290 to 315 | |

The loop only helped with a backlog, where it had reached 50. The ballast gives that ratio to a large heap and more room to
a small one, with no feedback. It is never touched, but it appears in `go_memstats_*` and in heap profiles.
