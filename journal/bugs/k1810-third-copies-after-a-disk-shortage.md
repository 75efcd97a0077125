# K1810: third copies catch up slowly after a shortage of disk throughput (open)

**Found by** the load model's storm on full disks, as a regression from 0.4 that came with the fix of [K1520](k1520-variable-sync-time.md) (d966a369). After 18 s with disks for 2.7 copies and 30 s with disks for 6,
third copies trail by 5.4 s (baseline 0.3 s, limit 3.02 s). The p99 of acks during the shortage is 1.2 s (baseline 0.42 s). 52d2272d raised both baselines and that limit, and all three are restored.

**Cause.** A trace of `diskBaseline` in seed 0 shows three effects:
- The catch-up itself queues at the disks. An excess that recurs for 2 s starts a measurement, which stops third copies on that disk for at least 3 s, so they trail again.
- A measurement lasts `highTimeFactor` times as long as the latency was high. A queue during the storm counts as such a time, so disks with a latency of 2 to 3 ms went on measuring, and reporting a queue, for 10 s to over 25 s.
- A measurement that includes such a queue leaves a tolerance of 0.5 to 0.9 s on a disk whose own latency is 2 ms. Optional traffic then queues up to that, which can delay acks.

**Attempts.** None was kept, or run against the tests of K1520. The figures are medians of seeds 0 to 8, or the values of seeds 0 to 2.

| Change | Final lag, s | p99 in the shortage, s |
|---|---|---|
| None | 5.4 | 1.21 |
| No measurement, which undoes K1520 | 1.8 | 0.42 |
| Measure, but tolerate nothing | 11.3, 7.3, 6.5 | 2.24, 0.36, 0.41 |
| Measure without stopping optional traffic | 0.3, 0.05, 0.03 | 2.56, 1.49, 1.48 |
| Cancel a prolonged measurement after 1, 2 or 4 s below 20 ms | 6.2, 6.4, 6.4 | 0.90, 1.21, 1.21 |
| Complete it after 1 or 4 s below 20 ms | 5.2, 5.4 | 1.21, 1.21 |
| Continue it, but report no queue after 1 s below 20 ms | 5.6 | 1.01 |
| Start only after an excess of 6 or 12 s | 3.7, 4.8 | 0.43, 0.41 |
| A backoff of 30 s after a measurement that leaves no tolerance | 3.3 | 0.90 |
| Cancel after 1 s without a latency above 20 ms | 2.9 | 0.72 |
| Also cancel above 600 ms, and back off for 30 s | 2.5 | 1.02 |
| Start after 6 s, with the backoff of 30 s, and complete after 1 s below 20 ms | 3.3 | 0.43 |

The first guess, that the prolonged measurements alone cause the lag, was wrong: the lag remains without them, and ends only without the stops. A later start restores the acks, but not the lag. The two cancellations that pass the limit remain
far above the baseline, and would also cancel on a disk that stalls every 2 s, which K1520 must measure. A fix has to recognize a queue that the optional traffic caused without stopping that traffic for seconds.
The lag is 1.8 s even without measurements, so other changes since 0.4, or the spread of the seeds (0.04 to 11 s), contribute too.

**Test.** `performance.TestKnownIssueThirdCopiesCatchUpAfterADiskShortage` applies the old limit to the median of five seeds. It reports an unexpected failure if all five exceed 6 s.
