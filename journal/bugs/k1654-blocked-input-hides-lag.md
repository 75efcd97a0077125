# K1654: a limit on the backlog hid a slow transport

**Found by** a tester (a model). With `--max-backlog 1s`, a network that policed UDP to two thirds of the bitrate throttled the encoder for good, although TCP had five times its rate.

**Cause.** A trial of TCP needed a growing lag above 1.5 s. A blocked input keeps the lag constant, and the delay grows in the encoder. A full buffer has the same effect.

**Fix.** The scheduler measures the time for which the input is blocked while the node lacks an overdue chunk. Half of a period of 2 s counts as falling behind, on either transport.
The tester's case ends 0.1 s late on TCP, where it was 14.7 s late on QUIC.

**Test.** `TestPathEndsOnTheTransportThatDelivers`, which now runs each link with three limits on the backlog.

**Cost.** The publisher cannot see whether a blocked encoder is catching up. Such a path tries the other transport after 2 s, 30 s and 2 minutes, and then every 8 minutes.
Those trials also run where the link itself is the limit. With `--max-backlog 1s` on a clean link of 1 Mbit/s, a tester (a model) measured 840 to 851 kbps in the first 30 s, against 872 to 917 before.
That was not bisected, and `--transport tcp` gave 920 to 933 with both builds.
