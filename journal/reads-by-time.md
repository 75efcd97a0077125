# Reads by time, and stream health

The log had one wall-clock time per segment, that of its seal by one node's clock.

| Where a chunk's time comes from | Result |
|---|---|
| Its arrival, in the chunk header | Changes the disk, archive and wire formats, and puts a ten-minute backlog into the seconds of its upload. Not built. |
| The encoder's calendar | Cameras have wrong clocks, and RTMP carries none. Not built. |
| The seal, minus the media time | Late by the lease timeout or the backlog, and unknown while the segment is open. Kept for segments of 42c205a: for a 12 s recording by that binary, it gave a start 0.4 s after ffmpeg was launched. |
| Anchors in the record and descriptors | Chosen. A reconnect inherits the anchor, so a storm writes none. A session's first one shares the record version that starts its broadcast. |

**Offline starts.** Timestamps cannot date the first chunk of a timeline. The client sends that chunk's age, which
needs only a monotonic clock. The spool stores no times, so after a restart of the client such a chunk gets its
arrival time.

**Uploads faster than real time** have times in the future. Clamping them to the arrival would make
`EXT-X-PROGRAM-DATE-TIME` step back at every roll. They stay, and a lookup bisects twice: by anchor times, which
ascend, and then by the first timestamps of the segments that share the anchor. That takes 4 round trips with 32
segments and 14 with 1,024. The steps are sequential; concurrent probes would shorten them.

**A future end time** was first checked only once the wall clock came within 10 s. A reader that followed a fast
upload would have passed it, so the cursor also counts the timestamps that it delivers.

**A lost anchor.** The promise check found a session dated 1.25 s late: its owner was lost between the first chunk and
that chunk's anchor, and the successor used the backlog's arrival. It now uses the age of the first unacked chunk, and
discards an inherited anchor that contradicts it. The few chunks of the lost owner still count back from the seal.

**Known errors.** A lost anchor of a forward timestamp jump is corrected only by T2. Beyond 16 anchors within 30 s, the surplus timelines count back from the next.

**Health.** Descriptors could hold an unbounded history of connections, but a connection without bytes has no
descriptor, and those matter most to support. The record lists the last six, at about 60 bytes each, and changes them
only in proposals that happen anyway. Bitrate, backlog and paths stay in the owner's memory, and a status request
reads them beside the descriptors.

nginx cannot send the PROXY protocol from its HTTP proxy, so `X-Forwarded-For` is accepted too. Each has its own
list of sources: with one list, a client could send whichever header its load balancer passes through.

## Clocks that are off

T2 first corrected only a lag that was equal, within 0.5 s, in two windows of 30 s. A camera that is 2% slow gains 0.6 s in each, and was never
corrected. From arrivals alone, a slow clock and a slow uplink are the same.

| Option | Result |
|---|---|
| The client computes every anchor | Needs a clock offset for each connection, since a report can queue for seconds, and helps no released agent or direct encoder. Not built. |
| A rate in each anchor | Changes the stored format. Not built. |
| Arrivals, less the backlog that reports already carry | Chosen. A publisher without a backlog gets windows of 3 s. |

The last segment of 200 s at 98.5%, 96% and 84% of real time was 0.6, 1.2 and 3.4 s early, in the worse of two runs. After a stop of 20 or 50 s it was at most 0.2 s off.

A pause is anchored at the chunk where the lag jumped, after it is confirmed. Inside a backlog no arrival shows it, so the client lists it, and
withdraws it if the input catches up. Go's monotonic clock stops during a sleep on Linux and macOS, so the client adds the difference to the
clock that does not. That was tested with a stopped process, not with a sleeping machine.

Steps back stay under a second, and need many anchors: a segment now rolls when it has used its 16.

A new session starts at the previous one's end, but only if that is at most 2 s ahead. With 10 s, a broadcast after a short upload no
longer had its media at its own `started_at`. Without any limit, an anchor after an hour's
upload would lie an hour ahead, and either a later live session would too, or anchors would not ascend and the bisection would fail.

## Ranges that are not complete

A clip during a backlog returned 371 of 936 frames with status 200. A past end now waits. For a future end or an offset, an error in place of the
body would break paging, so the body is sent and marked. A follower of a timed-out broadcast gets an error, since waiting for a session that
may never return would hold every transcoder for ever.
