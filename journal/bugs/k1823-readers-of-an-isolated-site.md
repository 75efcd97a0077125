# K1823: readers left an isolated site late

**Found by** a tester (a model), with partitions of one site: reads were 2.5 to 3.6 s late.

**Causes.**
- Only the response to an upgrade named the region, so a refused reader tried the next node of the same site, which refused after a round's timeout of 1 s.
- A node that receives but cannot send learns of new segments. Its reads then waited 4 s for a fetch, which the check for isolation did not cover.
- Unless heartbeats showed the isolation, that check took the whole 3 s.

**Fix.** Every response names the region. A node without a majority refuses a new follower after 150 ms, and fails fetches of a live gap after 1 s. The check takes 2 s.

**Tests.** `TestNodeThatCannotSendFailsItsFollowersInTime`, `TestIsolatedNodeRefusesANewFollowerWithoutAwaitingARound` and `TestResponsesToReadersNameTheRegion`.

**Cost.** A following read fails a second sooner when no quorum read succeeds.
