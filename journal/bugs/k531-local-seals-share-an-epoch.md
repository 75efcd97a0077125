# K531: concurrent seals of one node shared an epoch

**Found by** a tester of fixes (a model), in the simulator; new with the [fix of K45](k45-last-acked-chunk-is-read-late.md).

**Cause.** Readers, broadcast lookups and repair resolve a record independently. Their takeovers on one node all chose that node's epoch,
and the losers backed off for up to 1 s, since no promise was higher.

**Fix.** A conditional takeover also yields to a local one of its epoch. Yielding on every tie was rejected: the promise may be that of a failed takeover.

| 2,000 seeds: 120 ms, and 16 concurrent requests on 4 nodes | Median of the slowest | Seeds above 3 s |
|---|---|---|
| Before K45 | 2.14 s | 149 |
| With K45 | 2.84 s | 134 |
| With this fix | 1.91 s | 14, at most 3.17 s |

In one traced seed of the rest, a later seal preempted the first one's record, and a request answered 0.9 s after the next seal. Its probe probably awaited the dead owner.

**Test.** `TestConcurrentSealsOfOneNodeDoNotBackOff`. **Cost.** None measured.
