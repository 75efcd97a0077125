# Sealed segments of a blocked stream

## Problem

While an open segment cannot be recovered, each takeover of its encoder leaves higher promises and no record. L3 then confirms nothing, so the sealed segments could be neither read nor repaired. A read without `follow` also waited for the committed offset, which only the recovery can find.

## Options

| Option | Result |
|---|---|
| Believe a record that a majority reports, whatever the promises | Wrong guess. Catch-up (L5) copies records that were never chosen. |
| Use only the descriptor registers | They lack what the owner sealed in its last 10 to 20 s. |
| Take a replica's watermark as proof that the record was chosen | No replica may have one. |
| Propose the same record again, with the segment open (chosen) | Reads and repair both get it through `ResolveRecord`. |

A read that has no committed offset after 1 s starts on the sealed segments. It ends normally only once it has that offset.

## Contention

The first write-back passed its script, and failed an end-to-end run. `TestCompetingReadersGetTheSealedSegmentsOfABlockedStream` reproduces that: six readers and a retrying encoder, with three of five acceptors up, 120 ms apart. Each row includes those above it.

| Version | Failed seeds of 300 | First chunk, p50 / max |
|---|---|---|
| Every resolution writes back, after two probes | 153 | 4.2 / 9.1 s |
| A second version confirms the first for good | 33 | 2.8 / 6.3 s |
| Retries skip the probe | 8 | 3.0 / 5.6 s |
| One probe | 2 | 1.9 / 5.7 s |
| A retry proceeds only if no promise is newer | 0 | 1.6 / 5.2 s |

Using the lowest possible epoch, so as to preempt no recent rival, was worse than a random one (17 to 19 failures against 2), probably because equal epochs split the promises.
