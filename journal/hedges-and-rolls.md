# The streams that stay in a storm

## Problem

On 600 nodes, the streams of the surviving regions had a worst ack delay of 1.4 to 1.9 s at p99, against a goal of 0.7. Their second copy was on a node that had just been cut off, or on a starved host, while the third trailed.

## Options

The model is that of [the scheduling delay](scheduling-delay.md): 30 nodes on stalling hosts, with streams of 600 kbps, and 10 seeds. The p99 is decided by one host per seed, so the share above 700 ms is the steadier figure.
Only the rows of one series are comparable.

| Series | Variant | Others' p99, ms | Above 700 ms |
|---|---|---|---|
| 1 | Before | 1,413 | 7.6% |
| 1 | **Third copies that keep up (kept)** | 866 | 3.8% |
| 1 | + a hedge: the third copy is required once a commit is 100 ms late | 840 | 3.4% |
| 1 | + a `loadQuantum` of four of the node's own streams | 934 | 3.3% |
| 1 | + bound: no roll at all | 820 | 2.2% |
| 2 | Third copies that keep up | 974 | 3.5% |
| 2 | + a stream whose commit is 200 to 400 ms late defers its roll | 950 | 3.2% |
| 2 | + that, and the smaller `loadQuantum` | 904 | 3.0% |
| 2 | + a stream that is 100 ms behind defers it too | 911 | 2.6% |
| 3 | Third copies that keep up, 12 seeds | 967 | 4.1% |
| 3 | + that deferral, only if the third copy is silent | 933 | 3.2% |

The deferral of series 2 also gave 2.4% → 1.8% at 200 kbps, and 14.8% → 12.6% at 6 Mbps on full links, in 8 seeds each. The moved streams' p99 changed by under 2%, and their share above 1 s by −0.8 to +5.7 points.
It also delayed rolls away from slow links, and failed a test of admission. The last version needs 200 ms of silence; series 3 took any overdue ack.

## Choice

**A third copy that keeps up is the hedge.** It is sent at once, and completes the quorum by itself. The explicit hedge was one condition in `assignPriorities`, and its gain is within the noise. On a full link it would double the required bytes.

**Rolls stay as they are.** A roll stops commits for a lease round, which is slowest on the hosts whose streams are late already. "Try deferring the roll of a late stream that lacks only its third copy" let it wait
for up to 2 s, and the next commit removed that. Its gain is under one point, and it needs an exception to [the prompt roll around a failed route](bugs/k1820-silence-beside-slow-syncs.md), whose 200 seeds were not run with it.

**`loadQuantum` stays.** A smaller one spreads a node's copies over more links, and each link has its own packets and acks. Eight real nodes with 67 streams of 300 kbps needed 9% more CPU time and TCP segments, in one pair of runs.

The hedge and the quantum were patches of two lines, and were not committed.

## What remains

Almost all streams above 700 ms are owned by hosts that lose 35 to 50% of their time. Their worst delay is 500 to 900 ms at the median, and they leave only by a move.
