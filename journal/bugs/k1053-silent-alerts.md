# K1053, K1054: two critical alerts stayed silent

**Found by** an independent tester (a model), with the metrics of real nodes.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| K1053 | `BatonDiskFilling` resolved once the disk was full. | A node stops at 1 GiB, and the rule compared with 1 GB. | It compares with 1.25 GiB. |
| K1054 | `BatonDataLoss` missed refusals just after a long outage. | `increase` misses what precedes the first scrape, as in K815. | K815's second clause. The other counters' rules need a lasting fault, so they cannot miss one. |

**Test.** The instances `full` and `faulty-at-start` in `deploy/alerts_test.yaml`. **Cost:** none.
