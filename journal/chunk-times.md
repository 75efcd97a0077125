# A chunk's time is its receipt, and never changes

**Problem.** Times were meant to be those of the recording, which no node can know. Rules T2 to T5 inferred them from lags, stored anchors beside the
log, and revised those later. A delayed input and a slow clock look the same until the delay is made up, so each fix misdated another input:
K37, K540, K803, K880, K1020, K1023, K1064, K1107 and K1122 were all open, and listed dates moved under live players.

**Choice.** The owner computes the time once (T1), from what can be measured: when the publisher received the chunk. It follows the timestamps within 5 s
before that, because plain receipt times made Chromium's player fail on 19 of 20 mock playlists with short stalls, against 5 with the range and 6 with exact
media times. The cost is in the contract: uploads, input that is delayed for over 5 s before the publisher, and unreported backlogs are dated at their receipt.
The change removed 1,281 lines of code and added 834.

## Where the time is stored

| Option | Result |
|---|---|
| 42 spare bits of the epoch and the flags | Keeps 40 bytes. It limits epochs to 48 bits, of which a new cluster uses 41, and no release has checked the flags that a client sends. Release 3 would serve those bits as an epoch and as flags, and cut `end_time` playlists short. |
| A fixed header of 48 bytes | Needs a migration of chunk files, indexes and archives. |
| **A version in the first byte of the length, and 8 more bytes** | Every release rejects a length above 4 MiB, so that byte is 0 in all stored chunks, and release 3 fails closed. Files and messages mix both versions, so nothing migrates. |

An archive page needs slots of one size, so an object with any time has version 2. The cost is 8 bytes per chunk: 0.03% of a 6 Mbps stream at 30 chunks per second.
Dating a chunk takes a few comparisons and no allocation. Frames omit the time, and a publisher's write clock uses the epoch field, which release 3 overwrites.

## The preceding time

A record and each descriptor have the time and timestamp of the chunk before. A recovery knows those at its cut only if a fence reply ends there. Otherwise it takes
the tail's first chunk, which is as good for a lookup. A segment with no preceding time is bisected by its first header. Its seal would not do: the next segment can hold a
backlog whose times precede that seal.

## Upgrade

Below release 4 the owner runs the same rule, and approximates it with an anchor wherever the last is 5 s off. No message carries an anchor any more, so one that is lost with
its owner within a round trip is dated at the takeover, as in release 2. When the map rises, the next chunk has a time, in the same segment: a roll would not avoid mixed
segments, since a tail can have both. The first time can precede the last anchored date by that anchor's lead. A first version left out the anchor at the end of a burst without
timestamps, and a test showed a seal's delay spread over its chunks.

## Spool

A record has the same header, with calendar time, so the manifest has version 4 and release 3 refuses it. Rejected: the low 32 bits in the unused attempt field, which keeps
version 3 but takes an unset calendar for a random date within 49 days. A process remembers the steps of its calendar, so they matter only across a restart.

## Clients without a write clock

Their times are estimates. On real processes, a release 3 client's backlog of 42 s without timestamps got the age of its oldest byte throughout, so chunks were dated up to
42 s before their receipt. The age is now interpolated over the reported bytes. Scaling the previous estimate down per chunk instead accumulated 1 s per report.

That client builds its `Hello` before a dial of up to 10 s, and sends chunks before its first report, so a backlog after an outage can be dated late by that dial, or without
timestamps at its arrival. No rule corrects that: it would have to guess whether the input had paused, as T2 to T5 did.

## Overlapping dates in playlists

Input that is faster than real time overlaps its own dates. A replay omits each date that precedes the one derived from the last listed date. That chain has no end, so a
live playlist could not follow it consistently from a bounded scan. There a date is omitted while the segment before the overlap is in the window.

- The second edition of RFC 8216 permits overlaps below 1 s, and RFC 8216 none. The limit is 8 ms, which makes no frame ambiguous. A camera that is over 0.4% fast,
  with segments of 2 s, thus has no dates in its live playlist.
- After a reload Chromium takes any segment whose date is within 1 s of the one it expects (`segment_stream.cc`). When the first date after a burst appears, that would be a
  later segment. Such dates wait for one more target duration, so the player first sees playlists without any, and continues by sequence number.
- Rejected: shifting dates forward, as for K580. A burst is never repaid, so the shift would depend on the whole history.

Live streams that began with bursts of 0, 1, 2, 4 and 6 s played for 38 s across the return of their dates, in Chromium's own player (two runs) and in hls.js (one).
Without `play()`, three of the five hls.js joins started 21 s late in each of two runs. That looked like an effect of the omitted dates, but a trace showed K524.
