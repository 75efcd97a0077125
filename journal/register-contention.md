# Contention on a register

## Problem

With a region down, a simulator seed failed a read with `no_quorum`, although three of five acceptors
answered. The trace showed 11 epochs of one descriptor in 2.5 s. Three things combined:

- Every round needed all three survivors, and each of them also proposed. Retries took the next epoch,
  each proposer promised it to itself first, and so all lost.
- A `Prepare` makes a register unconfirmed (L3), so each one started further write-backs, several per node.
- Swaps retried on a fixed schedule, shorter than a competitor's two rounds.

## Descriptors and cluster values

A node now runs one update of a register at a time, and its result serves the queued write-backs. A retry
adds a random 1 to 64 to the epoch. A preempted update reads until the register is confirmed or stops
changing, at intervals of the measured round trip. I did not measure the three separately.

With 12 swaps and 12 reads on three survivors, the first seed failed before. Now 200 seeds pass, and the
slowest finishes all 24 in 2.3 s.

## The record of a blocked stream

Time to the first sealed chunk, with six readers and a retrying encoder, over 300 seeds:

| Step | Failed seeds | Median | p99 | Max |
|---|---|---|---|---|
| Before | 2 | 1.62 s | 4.13 s | 4.89 s |
| Read before every write-back; the highest promise retries at once | 0 | 1.89 s | 3.79 s | 4.66 s |
| Read only after a preemption, and use a confirmed write-back without a probe | 0 | 1.53 s | 2.94 s | 3.16 s |

I expected the duel to be the delay. It caused the failures, but most of the time went to probes of dead
replicas, 0.9 s each. The worst case that remains has 120 ms between all sites and a read right after the
crash: two probes pass before the owner counts as dead.

The membership tests' own load retried without a backoff, and livelocked one stream in about 5 seeds of 100.
