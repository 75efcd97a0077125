# K1655, K1656 and K2030: QUIC's estimates outlived the link that they described

**Found by** a tester (a model), and K2030 by the check for the other two.

| ID | Symptom | Cause | After the fix |
|---|---|---|---|
| K1655 | The round trip rose from 50 to 200 ms, and later the bitrate. The stream was 12.7 s late on an idle link. | The base round trip lasted 2 to 4 minutes, and the added delay counted as a queue. | 0.9 s |
| K1656 | A bonded modem had faded 20 s earlier. The failure of the other delayed the stream by 2.2 to 3.7 s. | Only sending raised the rate, and the path got no pieces. A sample of the fade could also be applied when the next packet was acked, at any later time. | 0.5 s |
| K2030 | From a round trip of 400 ms, a backlog used about 75% of a link with a queue of 250 ms (model). | The window was limited by the delivery rate of one sample. After each decrease, one sample spans the pause that the decrease causes. | Within the bound of the check |

## Fix

- A round trip that stays within 10 ms for 2 s becomes the base. A sender with a backlog first reduces its window to 70% for two round trips, which would drain a queue of its own.
- After 3 s without a queue or an overflow, the rate returns to that of a new connection, if the sender delivers almost nothing or has had a backlog for 400 ms. A route that is 50 ms longer ends those 3 s.
- An idle time of 1 s discards the open sample.
- The limit on the window uses the highest delivery rate of one to two round trips.
- The scheduler takes its base round trip from the controller. It allows a bond's only working QUIC path 1 MB/s per round trip, whatever that has carried before. After a rise from 80 to 250 ms, the failure of the other modem cost 1.7 to 2.1 s without that, and 0.5 to 0.6 s with it.

## Options

| Option | Result in the model |
|---|---|
| The rate expires after 3 s, whatever the sender needs | Each expiry overflows a slow link. The p99 delay of 0.3 Mbps on 1 Mbit/s rose from 160 to 420 ms, and that of 1 Mbps on 1.5 Mbit/s from 320 to 440. |
| **Only for a sender that was idle or waits** | Both are unchanged. |
| The base expires after 10 s, steady or not | Not built. Another flow's queue would become the base, and a sender that is behind would no longer yield to that flow. |

Wrong guess: that expiry alone would clear a backlog in time. Every case from 400 ms on still failed, which showed K2030.

The first version passed the model, but on real packets an unused path often kept its rate, and a failure cost 1.0 to 1.3 s. The node delays the ack of a single packet by 25 ms, which counted as a queue.
The model now has that delay.

## Tests

`TestPastDisturbanceDoesNotDelayAHigherBitrate` and `TestBacklogClearsAfterADisturbance` run round trips of 20 to 750 ms, clean, with loss and with jitter, after a fade, heavy loss, an outage
and three steps. Of their 90 cases each, 69 and 28 failed before, in the model without that delay.

## Cost

- After an expiry, a stream whose bitrate rises is up to 400 ms later than on a new connection. A backlog needs 4 to 6 s to detect a longer route.
- The queue of another flow is sometimes steady too. Beside a CUBIC upload, the model's p99 delay rose by 0 to 3%, and by 11% in one run of 20. A sender that is behind on 3.5 Mbit/s then sends 3 to 10% of its packets again, where it was 2 to 5%.

The packet benchmarks ran before and after these changes and those of K2031, on a host with three times as many runnable threads as CPUs. The table has the ack latency p99 in ms, from runs with a harness lag of at most 15 ms.

| Workload | Before | After |
|---|---|---|
| `lossy-uplink`, clean | 386, 403, 378, 384 | 391, 366, 376 |
| 1% loss | 599, 572, 527, 488 | 498, 476, 462 |
| 3% loss | 757, 628, 555, 559 | 596, 555, 552 |
| `varied-uplinks`, 1% loss on 8 Mbit/s | 729, 695 | 819, 661 |
| A 10 ms queue | 783, 683 | 823, 719 |
| A round trip of 300 ms | 1,962; 1,869 | 2,192; 1,956 |
| 600 ms | 5,478; 5,377 | 5,944; 5,343 |
| Bursts of loss | 555, 613 | 753, 703 |
| The group `unequal` of `two-modems`, run side by side | 626, 636, 655, 668, 648, 815, 705 | 715, 735; 1,335; 729, 717, 690, 733 |

Only the last row has the final code. It is about 60 ms higher at the median, and the cause was not found: no single change accounted for it. The other rows lack the changes for an unused path.

With the final code, before and after: `varied-uplinks` had 727 and 959 at 1% loss, 801 and 741 behind the 10 ms queue, 2,045 and 2,184 at 300 ms, and 5,338 and 5,411 at 600 ms, in one run each.
`silent-drop` recovered within 724 and 709 ms, and `full-uplink` had no move. `stream-start` had 756, 698 and 836 before, and 723 and 707 after. Its runs with a harness lag above 30 ms are left out: one before, with 889, and two after, with 1,204 and 5,148.
