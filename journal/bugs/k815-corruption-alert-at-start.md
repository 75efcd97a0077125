# K815: `BatonDiskCorruption` missed corruption that a start found

**Found by** an independent tester (a model), by reading the rule.

**Cause.** The counter is already positive at the first scrape, so `increase` sees no change after a long stop.

**Fix.** The alert also fires for a positive counter in a process's first hour. `unless ... offset 1h` was rejected: it fires again an hour after every missed scrape.

**Test.** The instance `faulty-at-start` in deploy/alerts_test.yaml. **Cost:** none.
