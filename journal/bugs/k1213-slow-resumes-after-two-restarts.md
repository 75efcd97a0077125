# K1213: resumes are slow after two replicas restart

**A regression of the load policy.** Three nodes have 400 streams with open segments of 9,000 chunks each. Two nodes are killed and restarted, and keep their
witnesses. Every stream should resume within 10 s after they are ready.

| Commit | Slowest resume | Streams above 10 s |
|---|---|---|
| 9c3aafe | 6.9 s | 0 |
| 1813e7e, at the same time on the same busy host | 28.8 s | 308 |
| 1813e7e, on a quieter host | 11.2 s | 11 |

**Cause.** A profile showed index scans at 80% of a restarted node's one core. The first guess, a general shortage or a busy disk, was wrong. [Equal fences share a scan](k110-fence-scans.md),
but [`SenderEnd`](../inline-tails.md) made those of two nodes unequal. Once the scans took 5 s, the third replica's expiries began scans of their own, which made all slower.

**Fix.** The key of a scan omits `SenderEnd`. A scan also passes over the index once, not twice: it reads the headers first, and `FindEnd` only confirms the end.

| Three nodes on | 3028b0d | Before | The key alone | With the single pass |
|---|---|---|---|---|
| One core of a busy host: streams without a resume after 30 s | 45 | 197 | 87 | |
| Two such cores: slowest resume | 7.4 s | Over 30 s, for 173 streams | | 3.2 s |

These are single runs, and the host's load varied among them.

**Test:** `TestFencesOfSeveralNodesReadEachIndexEntryOnce`.
