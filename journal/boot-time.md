# The boot of 600 nodes, and the redials after an outage

## Readiness

**Problem:** 600 nodes on separate machines were ready after 25 to 28 s. The quadratic audit was the suspect.

**Cause:** All nodes took equally long, which suggested a timer. Readiness needs a voting majority in most shards, and a node learned that a peer had finished its catch-up only
from the next routine ping: after up to 40 s among 600 nodes. Until then it also chose other repair coordinators than its peers did.

**Fix:** The end of a catch-up or of an audit advances the next ping to every peer to at most 1 s. That is two rounds of pings per boot.

## The audit's polls

Each node polls every coordinator until its audit ends, and each poll listed the audits of all nodes, so that the coordinator could confirm that it knew them. A poll now carries a digest.
It covers each node's state, reachability and latest audit, ended or not, so it stays the same while the audits end. A coordinator that does not confirm it, as one of release 3, gets the list.
One that does also skips its own pass over all nodes.

`BenchmarkBootOf600Nodes` simulates nodes that start within 3 s, with round trips of 100 ms. It charges nothing for dials or CPU time.

| | Every node knows that every other votes | And that its audit has ended | Bytes of polls per node |
|---|---|---|---|
| Before | 31 s | 67 s | 3,470,000 |
| With the announcement | 5 s | 16 s | 1,330,000 |
| With the digest too | 5 s | 16 s | 7,800 |

Those runs announced within 0.4 s. The limit of 1 s spares clusters of up to 15 nodes any additional ping. Separate machines have not been measured since.

## Redials

**Problem:** After the silent loss of 120 nodes, each survivor dialed 45 times per second, against [a budget](peer-links.md#redials-share-one-budget) of 13.

**Cause:** The budget limits only the longest backoff. A dial of a silent peer takes 1.5 s, and the backoff doubled from 50 ms, so it reached that limit after nine dials.

**Fix:** With more than five failed queues, the backoff starts at twice the duration of the failed dial, and at most at the budget. In the first 15 s that allows under 24 redials per second
(`TestRedialsOfASilentRegionApproachTheBudgetAtOnce`), and 13 afterwards. A refused dial is repeated as soon as before. **Cost:** a silent partition of over five nodes that ends after its first dial is noticed up to 3 s later, unless a peer dials first.

**Rejected:** the budget as the least backoff. All dials of an outage fail together, so nobody would dial for 6 s, and the cut-off side for 24.
