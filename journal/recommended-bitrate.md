# The recommended bitrate

## Problem

On an uplink of 4 Mbit/s the agent took all 6, said nothing, and fell behind by 1 s every 3 s. `UplinkBitsPerSecond` was the only hint, and it equals the bitrate whenever the uplink is sufficient.

## Signal

The rate and delay of acks, and not the scheduler's estimate of each path. Acks include a slow cluster, outlast a reconnect, and are all that a browser has, so one method serves both clients.
A recorded trace keeps the TypeScript port within 100 bit/s of the Go code.

The figures are from the simulation in `internal/core/bitrate`: 6 Mbit/s with a keyframe of 8 frames' size every 2 s, on a link that falls to 4 Mbit/s. It has ack delays of 20 to 600 ms, and encoders that react every 0.2 to 2 s.

| Change | Before | After |
|---|---|---|
| Growth of 3% per second in place of 4%, with the next row | Backlog up to 2.0 s from 15 s after the fall | 1.88 s, at a mean of 3.75 to 3.8 Mbit/s |
| The estimate falls only while the delay grows or exceeds 1.4 s | A route that got 0.9 s longer drove the encoder down to 0.32 Mbit/s, since each recommendation lowered the next measurement | 5.06 Mbit/s |

The longest sample of each window is omitted, so that an outage does not count as a slow link. After one of 20 s on 7.5 Mbit/s, a following encoder is under 1 s late within 15 s, where a fixed bitrate needs 80 s.

## `--max-backlog`

A limit on the age alone does not pace. Once the oldest byte is too old, those behind it are too when their turn comes, so writes stop until the whole backlog has drained, and then everything that the encoder
has queued enters at once. Writes are therefore also limited to the bytes that the uplink carries in a part of that age. With all of it, the client still blocked for 1.99 s of a 2 s limit, because the paced age sat at the limit. With three quarters,
the simulation's longest block is 0.55 s.

The flag is off by default, because it blocks during an outage too, and a live encoder then drops frames.

## On emulated links

`BenchmarkFallingUplink`, with real processes and CUBIC, on three cores of a host with a load of 30 to 110. The last four runs were concurrent.

| Run | Peak delay | Last frame over 2 s late, after the fall | Largest delay from 20 s to 80 s after it | Mbit/s |
|---|---|---|---|---|
| 1 | 2.21 s | 3.3 s | 1.05 s | 3.67 |
| 2 | 1.86 s | None | 0.96 s | 3.74 |
| 3 | 2.26 s | **48 s** | **2.26 s** | 3.66 |
| 4 | 2.48 s | 5.1 s | 1.35 s | 3.61 |
| 5 | 3.47 s | 8.9 s | 1.21 s | 3.63 |
| 6 | 2.40 s | 5.9 s | 1.33 s | 3.68 |
| 7 | 1.64 s | None | 1.44 s | 3.68 |

Run 3 had no trace, so its cause is unknown. The traces of runs 4 to 7 show a probe that fills the link every 20 to 30 s, for a backlog of 1.1 to 1.3 s. Runs 4 and 5 also had one and three
new attempts without any fault, and one of those during a probe would explain it.
