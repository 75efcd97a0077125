# K560: pacing kept a backlog on a long round trip

**Found by** an independent tester (a model), as a regression of [K16's pacer](k16-lossy-links.md). After a 5 s outage on a link like a
satellite's, a stream stayed late for tens of seconds, although the link had eight times its rate. No byte was lost.

**Cause.** The pacer allowed 1.1 times the measured rate. That rate rises at most once per round trip, so at 600 ms it needs over 4 s to double.

**Fix.** The excess is 10% per 40 ms of round trip, and at least 10%.

Median ack latency in seconds, on packets with CUBIC; the range of three runs on a busy host:

| Link and stream | 39bfb1f | Factor 1.1 | Now |
|---|---|---|---|
| 20 Mbit/s, 600 ms, 1% loss, 5 s outage; 2.5 Mbps | 1.6 to 1.9 | 8.4 to 10.6 | 1.5 to 2.2 |
| 12 Mbit/s, 600 ms, queue of 10 ms; 2.5 Mbps | 13.2 to 15.0 (two runs) | 3.5 to 7.6 | 3.3 to 3.7 |
| 30 Mbit/s, 100 ms, 5% loss; 6 Mbps | 1.8 to 2.6 | 0.9 to 1.0 | 0.9 to 1.6 |
| 9 Mbit/s, 80 ms, queue of 10 ms; 6 Mbps (six runs) | 1.4 to 4.2 | 0.7 to 0.8 | 0.7 to 0.8, once 1.8 |

**Rejected.** Removing the pacer loses the gain of the last three rows. With 10% per 50 ms, the first row was 1.7 to 6.1 s;
its worst run coincided with one of 4.7 s without any pacing.

**Tests.** `TestPacedBacklogClearsAfterAnOutageWithALongRoundTrip`. `TestBacklogOnManyConnectionsIsPacedAtTheMeasuredRate` now expects
the factor of its 80 ms, with the same tolerance.

**Cost.** On the last link, p99 is 1.6 to 2.9 s, and once 5.7 s, against 1.5 to 2.5 s with the factor 1.1.
