# K52: waits and excuses in the simulator

**Found by** a reviewer (a model) who read the history. Each of these commits followed a failed seed.

| Commit | Relaxation | Verdict |
|---|---|---|
| e34fb67, 333c8cc | No final outage while a replica trails, or a two-copy segment is damaged | They hid a bug, and were removed with its fix (K6, K13). |
| 13d789f | A copy that is corrupted after its verification stays excused | The same. |
| 89e3a75 | No final outage while a majority has an unchosen record with an open segment | **It hid the second route of K20, and is removed.** About one seed in a million met it. An outage 10 s after the reboots blocked the stream; `TestUnchosenSegmentSurvivesAnOutageSoonAfterAReboot` now has one after 5 s. `TestUnchosenSegmentIsSealedAfterARebootOfItsReplicas` keeps the 40 s limit that the wait had. |
| 9f72c0c | 40 s for each step of a scrub pass | The fixed 40 s was wrong: retention.md promises at most 10 copies per second, and seeds have hundreds. But 40 s per copy was no limit. A pass now has 40 s plus 0.1 s per copy. |
| 56bec4e | Two sweep passes for the copies of an abandoned segment | Right. Only a sweep finds them, the bound is one total at its documented rate, and every other copy keeps 40 s. |
| 035ce02, 618c048 | No second site loses data while a trim may be unchosen | Right. They restrict the injector, which took such a trim for chosen and destroyed a second copy before repair; guarantees.md excludes that. Without the clause both `TestNoSecondSiteLosesData...` scripts fail. The other part asks two copies, not three, of a version that is unchosen and on no acceptor, which no node can see. |
| 203c672 | A catch-up write below a forgotten promise makes no record inherited | Right, by reading the code; no script shows it. A proposer that holds that promise may build on an earlier record, so the oracle expected events of a record that was never chosen. |

## Soaks

| Code | First seed | Seeds | Failed |
|---|---|---|---|
| 2319fc6, with the old checks | 710000000000 | 8,000 | None |
| 6fcd864 | 720000000000 | 12,000 | 720000003951 (K260) |
| f29772f | 730000000000 | 25,000 | None |
| 60b138f | 740000000000 | 20,000 | None |
| d431f0b | 750000000000 | 20,000 | None |
| 0069e3a | 760000000000 | 20,000 | None |

K260: a shard moved to a new node, which rebooted. One disk was then wiped, and the group took the shard for lost. With only
08bd6cc added, the seed has the same wipe and passes.

The relaxations answered failures of about one seed in a million, so these soaks are too short to show that none remains.
