# HLS as a function of the log

## Problem

A player may change nodes between two requests, and a CDN may mix their replies. Every node must therefore give a media segment the same bounds and number, including a node that has never seen the stream, and without scanning ten hours of it.

## Options

| Option | Outcome |
|---|---|
| A muxer per stream and node | Not built: its numbers depend on when it started. |
| Group keyframes into segments of a fixed duration | Not built: each boundary depends on all earlier ones, so the log would have to store HLS state. |
| Number segments by timestamp | Not built: timestamps restart with a session, and a long keyframe interval skips numbers. |
| One segment per keyframe, numbered by the count of earlier keyframes | Chosen. Each log segment's descriptor carries two format-neutral counters. |

A live playlist scans chunk headers backward until it has its window and five more minutes. Replicas return only flagged headers and the few needed for durations. In `TestLivePlaylistCostDoesNotGrowWithTheStream`, a node without a cache makes as many requests after ten hours as after one hour, and a node with one makes a single request.

Each playlist request also resolves the committed offset, which takes up to three wide-area round trips that concurrent requests share. Serving from a node's own subscription would be faster, but then a second node could serve an older playlist.

The cost of the choice is that the target duration cannot be known in advance. At first it followed the longest listed segment, so it changed with the first segment and with every change of the keyframe interval, which RFC 8216 forbids.

| Option | Outcome |
|---|---|
| A constant of 10 s, which covers x264's default interval | Not built: players start three target durations behind, so every stream would have 30 s of latency. |
| Cut long segments between keyframes | Rejected at first: the extra segments need another counter in the log, and a player cannot start at them. Added later; see below. |
| A constant of 4 s that the URL can override | Chosen. With a 2 s interval players start 12 s behind instead of 6 s, unless the URL has `target_duration=2`. |

With only the constant, a segment above the target still raised the value, and x264's default interval gives such segments. The chunker therefore flags a frame as a split before a segment would round to 5 s, and descriptors count those flags too. A reader cannot choose the cuts, because it could not number them without scanning from the start. Where the log has no split (a foreign client, one very long frame, or a lower `target_duration`), `EXTINF` is capped: a wrong duration for that segment, in place of a changed target for the playlist.

Those splits and the cap were a mistake: players could not join at a split. [hls-segments.md](hls-segments.md) replaces them, and [hls-replay.md](hls-replay.md) covers long recordings.

## Surprises

- A keyframe chunk of a stream stored byte for byte need not begin with a PAT and a PMT, so a segment reply prepends a copy where they are missing.
- Chromium plays HLS natively, so the status page needs no player library. It ignores `EXT-X-START` in an open playlist: a "replay from the start" control passed its test, and only a screenshot showed that it was playing second 25. The page now replays only ended streams.
- One signature per stream would let a leaked URL read all future video. It covers the segment's offsets too, and is still the same for all viewers.

## CPU

`BenchmarkHLS`, one run on an overloaded machine: five nodes ingesting 40 streams of 6 Mbps used 1.81 cores, and 1.92 with one viewer per stream, or 0.3% of a core per stream. That difference may be within the noise of such a run.
