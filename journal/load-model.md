# A model that fails as the machines do

## Problem

One binary gave 1.6 to 3.1 s in the reference storm, so machines could not decide between designs. The earlier model had no
CPU cost, loss or connections, and asserted no limit. `internal/testkit/sim/loadmodel` runs the engine and `handoff.Detector` with
a CPU queue, finite link queues in each direction, handshakes and slow start. Its CPU costs come from profiles of `cpu.yaml` and `regional-storm.yaml`.

## Before and after the load control of e548b14

That commit was withdrawn, with the model. This section and the next describe it; `60f4223` is an ancestor of it.

Worst ack delays in ms. The scenarios of the first column were drafts of today's tests, with partly other sizes, so only large differences count.

| Case | `39bfb1f` | `60f4223` |
|---|---|---|
| Reference storm, moved p99 | Up to 2,504 | 958, 1,044, 1,072 |
| With three nodes at a third of their capacity | 3,200 to 10,000 | 1,192; 2,222; 2,497 |
| 180 nodes | 6,900 to 15,500, with 20 streams each | 744 with 10 each, against 723 on 30 nodes; CPU 1.04 times, dials 1.00 times |
| A slow owner's worst stream | 9,800; 19,700 | 1,132 (disk), 1,557 to 1,818 (links), 1,894 (CPU) |
| 5 s of CPU starvation, a pause of all nodes, or a link cut | Never clears | Over twice the live rate in the third second; only the cut moves sessions (120 of 300) and closes some (5) |
| A cluster that is full everywhere | | 0 or 1 of 300 streams move |
| 1.2 times the capacity, established p99 | | 372 to 577 |
| 8 times | | 696 (disk), 1,992 (link), 2,348 (CPU) |

The limits of the tests guard these figures, and are above the targets where those are missed. Two first guesses failed and were set from
the measurement: 2 s and 700 ms at 8 times the capacity, and an empty backlog 6 s after the storm of small streams.

## What it missed

- A real node has one event loop for all its timers, and a stalled one makes its disk look slow. On packets a pause of all nodes still caused 166 to 242 rolls after the model was clean.
- The slow-server test first had 20 streams per node. With 67, a slow inbound link took 7.7 s and closed 16 sessions.
- Clients cost no CPU time here, so the model does not show the collapse on too few cores, where they share the nodes' cores.

## The port to 3028b0d

Under cellular churn each release was about twice as late as the one before, and no check noticed. The model came back without
readers and redirects, which need e548b14's engine. Its lanes no longer close after 30 s, because today's do not. The scenarios
moved to `internal/testkit/performance`, behind `-measure`. The engine passed 9 of the original 25 cases, so the old limits became
targets, and new limits guard today's figures. [Benchmarks](../docs/benchmarks.md#load-model) has them.

### Limits that survive unrelated changes

A run is exact, but one more random draw or message reorders everything after it, so any change acts like a new seed. In 13 seeds
the reference storm's median moved stream varied by 2%, and its p99 from 831 to 2,037 ms. Under overload the tails vary fivefold.
Three seeds, as before, had hidden that: they gave 831 to 944.

Each rule below was fitted to 10 of the 13 seeds, and tried on the other 3, 300 times. The mean μ and deviation σ are those of
the logarithms, after adding 2 to a count. No limit is below 1.25 times the median, or below 2 for a count.

| Statistic of three seeds; limit | Runs with a false alarm among 137 figures | Delays that alone detect a factor of 1.5 |
|---|---|---|
| Median; μ + 2.6σ, and above the worst seed | 26% | 44% |
| Median; μ + 4.5σ, and 1.3 times the worst seed | 9% | 31% |
| Lowest; μ + 1.3σ | 15% | 49% |
| Lowest; μ + 2σ | 3% | 41% |

The median was the first guess, and failed: the distributions have a hard floor and a long tail, so two bad seeds of three are
common. The tests use the lowest value and μ + 2.2σ, from all 13 seeds. 68 limits are below 1.5 times their baselines. A limit of
handoffs per stream of a slow server is its target instead, since the cure is to move more of them.

That rule gave seven delays a limit above their scenario's window of 5 or 6 s, so they could not fail: with every node paused,
the worst stream measured 5,068 ms. Those limits are now within the window.

The percentiles with wider limits are also checked together. Over random choices of seeds, their geometric mean over the baselines
was 0.76 to 1.46, and above 1.28 in 1%. Its limit is 1.35. A factor of 1.5 in just one of them still passes.

Running three seeds of everything took 30 CPU minutes on a busy host. Since only the lowest value counts, a scenario now runs its
second and third seed only while a check fails, which gives the same verdicts in about half the time.

### Deliberate changes of the engine

| Change | Result |
|---|---|
| One more message to a random node per takeover, with seeds from 100 | All 22 scenarios pass with their first seed. The geometric mean is 0.95. |
| Each takeover waits 330 ms before it proposes | The storm on 30 nodes fails: the moved streams' median rises from 648 to 985 ms. |
| Each ack is 120 ms late | It fails: the other streams' p99 rises from 236 to 346 ms. |

### Budgets

Messages are counted in the model, without the five types that follow time or chunks, which have their own budgets. Subtracting a steady
interval instead would not work: a start's first chunks are batched, so it has fewer appends. Barriers are not counted as writes.

The budgets' first catch was `2208878`, the fix of K272: a takeover rose from 37 to 39.9 messages, and from 15 to 16.5 synced writes.

Allocations are counted on real processes, since the simulator has no transport or storage. Rounds of 100 chunks gave 148 to 358 per chunk, because a
scrape allocates on both sides of its own reading. Rounds of 2,000 gave medians of 210 to 219, on two and on eight busy CPUs, but 252 at a load average of 230, when
a round took ten times as long. That failed the first budget of 250, so it is now 280: the figure is only nearly independent of the machine. Three
idle nodes make about 15,000 allocations per second, which each round subtracts. The scrubber is off, as its buffers tripled the bytes of some rounds.

Dials and connections are those of the model's transport, six sockets per lane. They show which lanes the engine uses, not a redial loop in
`node/transport`. The `dials` of `scripts/bench-quick` show that.

### Baselines of the new load policy

They are medians of five seeds at 5683883. A limit was lowered to its fitted value, and raised only where the median came within 10% of it:

| Figure | Before | After | Why |
|---|---|---|---|
| Reference storm: lag of third copies | 757 ms | 2,095 | They yield to commits sooner. |
| Storm of small streams: p99 of the others; rolls; dials | 787 ms; 55; 133 | 1,247; 100; 193 | **A regression**, within what e548b14 allowed. Not traced. |
| Eight times the capacity of CPUs; links: bytes sent per acked byte | 1.22; 1.15 | 1.99; 1.62 | Fewer new sessions are admitted, so third copies are sent. The established streams' p99 fell from 9.8 and 8.1 s to 2.2 and 0.5. |
| The same: established over all acked bytes | 0.42; 0.43 | 0.88; 0.60 | The same. **The node commits less in all**: with full CPUs, about half as much. |
| Storm on 180 nodes: bytes sent per acked byte | 1.71 | 1.95 | Third copies no longer lag there. |
| A throttled disk's worst stream; readers that arrive behind a slow link | 254; 3,750 ms | 439; 5,879 | The earlier baselines had other seeds, and preceded the last change of the outlier rule. |

### Allocated bytes depend on the host

The budget of 2.3 bytes allocated per published byte failed with 3.03 on an overloaded host. Rounds on one commit gave 1.9 to 2.3 at a load average of about 20,
and 2.3 to 2.7 at about 100. The likely causes are pools that the collector empties in a longer run, and a trailing third copy that is read from disk; neither was traced.
The check takes the lowest of three rounds, which noise in the subtracted idle interval can lower too. Its limit of 2.8 is still below the 2.9 of a second buffer.
