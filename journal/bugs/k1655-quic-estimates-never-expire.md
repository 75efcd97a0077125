# K1655, K1656 and K2030: QUIC's estimates outlived the link that they described

**Found by** a tester (a model), and K2030 by the check for the other two.

| ID | Symptom | Cause | After the fix |
|---|---|---|---|
| K1655 | The round trip rose from 50 to 200 ms, and later the bitrate. The stream was 12.7 s late on an idle link. | The base round trip lasted 2 to 4 minutes, and the added delay counted as a queue. | 0.9 s |
| K1656 | A bonded modem had faded 20 s earlier. The failure of the other delayed the stream by 2.2 to 3.7 s. | Only sending raised the rate, and the path got no pieces. A sample of the fade could also be applied when the next packet was acked, at any later time. | 0.5 s |
| K2030 | From a round trip of 400 ms, a backlog used about 75% of a link with a queue of 250 ms (model). | The window was limited by the delivery rate of one sample. After each decrease, one sample spans the pause that the decrease causes. | Within the bound of the check |

## Fix

- A round trip that stays within 10 ms for 2 s becomes the base. A sender with a backlog first reduces its window to 70% for two round trips, which would drain a queue of its own.
- After 3 s without a queue or an overflow, the rate returns to that of a new connection, if the sender was idle or has had a backlog for 400 ms. A route that is 50 ms longer ends those 3 s.
- An idle time of 1 s discards the open sample.
- The limit on the window uses the highest delivery rate of one to two round trips.

## Options

| Option | Result in the model |
|---|---|
| The rate expires after 3 s, whatever the sender needs | Each expiry overflows a slow link. The p99 delay of 0.3 Mbps on 1 Mbit/s rose from 160 to 420 ms, and that of 1 Mbps on 1.5 Mbit/s from 320 to 440. |
| **Only for a sender that was idle or waits** | Both are unchanged. |
| The base expires after 10 s, steady or not | Not built. Another flow's queue would become the base, and a sender that is behind would no longer yield to that flow. |

Wrong guess: that expiry alone would clear a backlog in time. Every case from 400 ms on still failed, which showed K2030.

## Tests

`TestPastDisturbanceDoesNotDelayAHigherBitrate` and `TestBacklogClearsAfterADisturbance` run round trips of 20 to 750 ms, clean, with loss and with jitter, after a fade, heavy loss, an outage
and three steps. Of their 90 cases each, 69 and 28 failed before.

## Cost

- After an expiry, a stream whose bitrate rises is up to 400 ms later than on a new connection. A backlog needs 4 to 6 s to detect a longer route.
- The queue of another flow is sometimes steady too. Beside a CUBIC upload, the model's p99 delay rose by 0 to 3%, and by 11% in one run of 20. A sender that is behind on 3.5 Mbit/s then sends 3 to 10% of its packets again, where it was 2 to 5%.
