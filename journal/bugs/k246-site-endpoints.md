# K246: a site's own endpoint stopped the archive

Found by an independent tester (a model).

**Symptom.** If one site reached the bucket at another address, all uploads and deletions stopped after the upgrade, and `baton
init` failed. The fix of K62 caused this.

**Cause.** The agreed policy and the check of the cluster directory required equal endpoints.

**Fix.** Only the bucket and the prefix must agree. A segment is marked as archived once its object is found through the endpoint
of every reachable node, and its ID is valid while any node uses that endpoint. Ignoring endpoints would bring back K59 and K62
for a move that keeps the bucket's name.

**Tests.** `TestNodesMayReachOneStoreAtDifferentEndpoints`, `TestCopiesStayUntilEveryEndpointHasTheObject`, and a mutant.

**Cost.** One small read per segment and further endpoint. A reachable site whose endpoint is down holds back archiving. So does a
node of an earlier release with another endpoint, for upgraded coordinators.
