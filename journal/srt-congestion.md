# A congestion window for the SRT sender

## Problem

The sender stopped only while a packet stayed unacknowledged beyond the latency. libsrt gives up a late packet and acknowledges it, so on a link below the bitrate
the sender kept overflowing the queue, and nearly every picture was damaged (K1645). The receiver's own settings decide that drop; the handshake cannot turn it off.

A packet's timestamp is the time at which it is sent. Frames that wait in the feed are therefore never late, and the feed skips whole ones after 3 s. The sender must only keep
in flight what the path delivers in time. Unlike TCP, it must not slow down for the random loss that SRT is chosen for.

## Options

The numbers are from a model of libsrt in virtual time (`congestion_test.go`): packets given up in one minute of 3 Mbit/s on slow links, and the worst delay before the sender on fast ones.

| Option | Result |
|---|---|
| Shrink the window when a packet takes over a third of the latency | Enough for queues of a round trip or more. With a queue of 20 ms and a round trip of 50 ms, libsrt still had 145 of 224 pictures damaged. |
| Also pace the window over a round trip | 152 of 443 on that link. |
| Also repeat the last packet at a loss report | A stalled window hides the loss of its tail. Drops fell from 21 to 5, and from 45 to 13. |
| Shrink at twice the usual loss rate | That rate follows the sender's own overflows: up to 270 drops. Learning it only after reductions made a link with 15% random loss 4 to 50 s late. |
| Shrink at a loss rate that the retransmissions within the latency cannot repair | Chosen, with 1 in 1,000 left. With 1 in 10,000, a link with 5% loss and a latency of four round trips was 7 s late. |
| Let a retransmitted packet take 80% of the latency, without a limit on its queueing | 149 drops on the plainest link, since every acknowledgement of a full queue waits for such a packet. |

A limit on the queueing delay alone was not tried: it would yield to any TCP flow that shares the link.

## Result

Damaged and decoded pictures of 3 Mbit/s for 30 s, through a relay to libsrt, in single runs on a busy host.

| Mbit/s, queue, round trip, loss, latency | Reader, 0.4 | Reader | Target, 0.4 | Target |
|---|---|---|---|---|
| 2, 100 ms, 2 ms, 0%, 400 ms | 322 of 328 | 0 of 530 | 296 of 302 | 0 of 530 |
| 2, 1000 ms, 2 ms, 0%, 120 ms | 277 of 317 | 0 of 540 | 359 of 374 | 0 of 562 |
| 2, 150 ms, 100 ms, 0%, 400 ms | 289 of 301 | 0 of 519 | 257 of 259 | 0 of 540 |
| 1, 300 ms, 40 ms, 1%, 1000 ms | 150 of 156 | 0 of 327 | 170 of 173 | 0 of 290 |
| 0.5, 100 ms, 20 ms, 0%, 200 ms | 100 of 100 | 0 of 182 | 101 of 101 | 0 of 183 |
| 3.8, 100 ms, 40 ms, 0%, 200 ms | 552 of 582 | 0 of 840 | 543 of 571 | 0 of 900 |
| 2, 20 ms, 50 ms, 0%, 200 ms | 170 of 170 | 0 of 463 | 160 of 160 | 48 of 442 |
| 2, 10 ms, 100 ms, 0%, 400 ms | 138 of 138 | 75 of 399 | 152 of 152 | 61 of 374 |
| 50, 100 ms, 100 ms, 5%, 400 ms | 14 of 840 | 0 of 840 | 0 of 900 | 0 of 900 |
| 50, 100 ms, 20 ms, 15%, 400 ms | 0 of 840 | 0 of 840 | 0 of 900 | 0 of 900 |
| 20 and then 2, 100 ms, 20 ms, 0%, 400 ms | 162 of 535 | 34 of 694 | 124 of 562 | 34 of 786 |

`baton forward` now dials with its own handshake and uses the same sender, since gosrt's drops late packets. It was tried with libsrt, ffmpeg, GStreamer and MediaMTX, with
passphrases, IPv6 and a small MSS.

## The path's own jitter and loss

The window above took the highest delay of a round for its own queue, and a late repair for an overflow, so it starved on links that had the capacity ([K2060](bugs/k2060-srt-starves-on-jitter.md)).
`pathEstimate` now holds what a smaller window would not improve. The table above predates it. The numbers are the worst delay before the sender at 6 Mbit/s in the model, where 3 s cause a skip.

| Step | Result |
|---|---|
| None | 36 s with 30 ms of jitter in each direction, 46 s with reordering, 15 s with 3% loss at a round trip of 80 ms. |
| Delay never shrinks the window below the peak delivery rate times the allowed delay, and only loss above the path's usual rate is an overflow | Under 1 s on those, but 31 s with 80 ms of jitter, 13 s after a route change, and 224 drops on the plainest slow link. |
| Also measure the rate over the time of sending, learn jitter from packets that were alone in flight, and lower the threshold of loss behind a queue | 1.9 s and no drop there, but 11 s with 150 ms of jitter, where no packet is alone. |
| Also learn jitter when the delay falls although no fewer packets are in flight | 2 s, and 3.3 s with another seed. Without a margin of 20 ms, the transmission time at 500 kbit/s counted as jitter. |
| Also keep loss that follows a raised delay out of the path's rate | A queue of one round trip drops 18 packets a minute, not 206. With jitter this rule cost 4.8 s, so it applies only without. |

The constants come from a random search over the model's links with three seeds. The least delay of a round was not tried as the signal: jitter often lasts longer than a round.

## Cost

- A connection starts with 4 packets. A stream of 12 Mbit/s is up to 2.6 s late at first over a round trip of 300 ms, so it may skip once ([K2062](bugs/k2062-srt-skips-at-its-start.md)).
- Tolerating a path's loss costs slow links with a short queue: three of them drop 18, 18 and 22 packets a minute in the model, where they dropped 7, 0 and 3.
- With 30 readers of 6 Mbit/s, a node took 0.148, 0.158 and 0.157 cores, and 0.147, 0.151 and 0.152 with 0.4. The delay from camera to picture stayed at 0.24 s.
- A target's options for FEC, key refresh and bandwidth have no effect, and a listener needs libsrt 1.3 or later.
- A queue shorter than the round trip, and a sudden drop of the capacity, still damage some pictures ([K1920](bugs/k1920-srt-on-a-short-queue.md)).
