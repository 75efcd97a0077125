# The resend after a handoff

## Problem

After a handoff the encoder resends about 0.4 s of video on its idle standby connections. CUBIC has reset their windows to 10 segments, and
the standby is 120 ms away. [Traces on packets](rebuilt-tails.md) showed that a node had no whole chunk after the first flight, and that a keyframe
of 312 KB arrived 250 to 480 ms after the `Hello`. The load model hides that, because its client starts with the windows of 16 connections.

| Cause | Change |
|---|---|
| A piece had 64 KB, so each chunk used one connection's window | Pieces have half a window while there are several connections |
| A full TLS record exceeds the initial window, so nothing of the first flight could be decrypted | Each frame ends a record. They still share one write. |
| Four connections need three windows for a keyframe | One connection per 22 segments of the largest chunk: ten at 6 Mbps |

**Wrong guess.** With eight connections the node seemed to get 35 KB from each in the first flight. The `Hello` itself had waited a round trip in its TLS record.

## Results

In the packet model of `core/uplink`, which has no TLS, the oldest chunk is 320 ms old and the round trip is 120. Each cell has the median and the maximum, over the
keyframe's 20 positions, of the worst delay until the node has a chunk.

| Uplink | 4 connections, 64 KB pieces | 4, small pieces | 8 | **10** | 12 |
|---|---|---|---|---|---|
| 1 Gbit/s | 630, 750 | 510, 650 | 410, 630 | 410, 530 | 390, 511 |
| 50 Mbit/s, 20 ms queue | 633, 754 | 552, 661 | 560, 640 | 461, 646 | 610, 711 |
| 20 Mbit/s | 639, 760 | 516, 705 | 432, 656 | 421, 598 | 417, 607 |
| 20 Mbit/s, 30 ms queue | 689, 860 | 740, 884 | 617, 838 | 622, 877 | 624, 842 |
| 12 Mbit/s | 645, 800 | 520, 756 | 446, 673 | 435, 656 | 435, 672 |
| 12 Mbit/s, 50 ms queue | 745, 935 | 651, 1,207 | 662, 857 | 620, 912 | 624, 883 |
| 20 Mbit/s, 1% loss | 785, 1,130 | 709, 1,852 | 565, 867 | 553, 810 | 500, 936 |
| Frames in the first 2 s, at 1 Gbit/s | 37 | 131 | 187 | 203 | 173 |

On packets, these are the median and the worst `established_ack_delay_ms` of 42 moved streams. The variants ran in turn. An asterisk marks a run whose host was saturated before the fault.

| Before | Small pieces and records | And ten connections |
|---|---|---|
| 790; 1,066 \* | 769; 1,140 | 706; 874 |
| 808; 1,057 | 1,050; 3,893 \* | 738; 979 |
| 785; 1,156 | 989; 1,950 \* | 728; 1,082 |
| 977; 1,185 \* | 737; 1,023 | 736; 959 |
| 977; 1,362 \* | 676; 941 | 683; 925 |

Two earlier rounds had, as the worst stream, 1,173 and 948 before; 1,022 and 1,342 with small pieces; 955 and 865 with eight connections; 847 and 763 with twelve.
Small pieces alone are within the variation between runs. With ten or twelve connections, every run was faster than its counterpart before: by 74 to 326 in the four
unsaturated pairs. No run had a violation.

## Cost

- A node with 67 streams has 670 standby connections instead of 270. Each sends a `Watch` every 4 s, and has its stream key checked every 30 s.
- Six more handshakes per standby. They follow the first four after 4 s, so a second failure within that time finds only four connections.
- The attempt returns to one connection after 5 to 8 s instead of 2, because no single window grows enough meanwhile.
- With BBR, only TCP and a 10 ms queue, the connection that remains after the resend often stays in BBR's startup, and retransmits up to 29% of its bytes. In 7 of 9 runs
  the median frame delay after a handoff was 0.17 to 0.24 s, against at most 0.13 s in all 7 runs before. By default such a path uses QUIC.
- With only four connections, small pieces can be slower on a short queue or a lossy link.

## Not built

| Option | Why not |
|---|---|
| Omit the chunk that the standby already has | It is one chunk of 62 KB. The slowest streams have a keyframe that the standby lacks, and that needs two windows either way. |
| Keep the windows open with padding | CUBIC resets an idle window within seconds, and a client can change neither that nor, without privileges, select BBR. |
| Go's dynamic record sizing | It counts records from the handshake on, so 14 `Watch` frames end it. |
