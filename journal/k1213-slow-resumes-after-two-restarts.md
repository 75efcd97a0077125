# K1213: resumes are slow after two replicas restart

**Open, and a regression of the load policy.** Three nodes have 400 streams with open segments of 9,000 chunks each. Two nodes are killed and restarted, and keep their
witnesses. Every stream should resume within 10 s after they are ready.

| Commit | Slowest resume | Streams above 10 s |
|---|---|---|
| 9c3aafe | 6.9 s | 0 |
| 1813e7e, at the same time on the same busy host | 28.8 s | 308 |
| 1813e7e, on a quieter host | 11.2 s | 11 |

Every stream resumed. The cause was not traced, and no test in this repository shows it. The fences scan each segment's index, which may now count as a general shortage or a busy disk.
