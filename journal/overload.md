# Overload

## Problem

`workloads/large/overload.yaml` admits 300 streams of 6 Mbps and then offers 900 more, on a disk that carries
about 380. Admission control refused new sessions once most commits took 600 ms. That queue takes two seconds to
build, and 150 sessions a second were admitted meanwhile. Nothing removed them, so the queue never drained.
Replicas then failed for lag, each roll and reconnect resent a window of chunks, and the load grew further.

## Options

One run each, on an idle machine:

| | Refuse only | Also shed the latest sessions, and postpone optional rolls |
|---|---|---|
| Established streams that never caught up, of 300 | 289 | 0 |
| Their reconnects | 428 | 0 |
| Their `max_ack_delay_ms` p99 | missing | 4,850 |
| Bytes between sites per acked byte | 9.8 | 2.8 |
| Peak RSS | 1.6 GiB | 932 MiB |
| Violations | 0 | 0 |

The two changes were not measured apart. A fixed limit on streams or bytes per node was rejected as the default,
because the right value depends on the disk, the links and the partners; `max_streams` remains for operators who
know theirs.

The resume token carries the session's creation time. Without it, a shed session would return as a resuming one,
which every node admits.

## Left

The transient still lasts five seconds, with 4,900 rolls in it. Readmission is slow on purpose, four sessions a
second per node, because each one arrives with a backlog.
