# Segments at which a player can start

## Problem

[hls.md](hls.md) kept the target duration constant by splitting long GOPs, and served the stored bytes with only their tables added. Ordinary input broke both choices:

- With a 250-frame GOP, hls.js failed in 4 of 12 live joins, because it started at a split.
- A discontinuity between keyframes ended a segment, and the frames up to the next keyframe were in none. One frame per GOP that was 1 ms early lost 500 of 600 frames.
- `EXTINF` was capped, and came from video timestamps alone. A segment of 22 s was listed as 2 s.
- Parameter sets that were sent once, and a track that started late, made the replay unplayable.

Standard input must stay byte for byte, and streams that are already stored must still be served.

## Where to repair

| Option | Outcome |
|---|---|
| Normalize at ingest | Breaks the byte-for-byte promise, and repairs nothing that is stored. Used only for SRT and RTMP, and only for packet size and parameter sets, which then outlast retention. |
| Demux and remux each segment with mediacommon | Not built: its reader and writer carry only the codecs that they know, and every frame of every stream would be reassembled. |
| Edit the packets of a segment as it is served | Chosen. A regular segment stays identical to the stored bytes. |

The edits change the length. Chunked replies would avoid a pass, but nginx speaks HTTP/1.0 to its upstream by default, where a truncated reply without `Content-Length` looks whole and would be cached for a day. The first request for a segment therefore reads it once to plan and measure it.

## Discontinuities

The chunker defers a discontinuity to the next keyframe, and the segment reply removes the jump until then. Both use `mpegts.Clock`. It compares a track with all tracks, so that paused video is no jump, and gives tracks that jump together the same shift. A single track may pause for 60 s: removing a 15 s pause from video with B-frames lost 32 of 449 frames in hls.js, because its presentation times jump before its decode times.

One change cannot wait. hls.js reads the AAC configuration only at a discontinuity: a change from 48 to 32 kHz stopped it with a decode error, and a change of the channel count did not. A new sample rate thus starts a segment at once, without a keyframe. In a trial of such a split in mid-GOP, hls.js played 360 of 360 frames.

## Target duration

A segment that starts at a keyframe is as long as the GOP, and RFC 8216 requires both a target that covers every segment and one that never changes. No server can promise both before it has seen the stream.

| Option | Outcome |
|---|---|
| A constant of 10 s | Not built: 30 s of latency for every stream, and still too low for a pause. |
| The longest segment ever, stored in the lease record | Not built: flag counts are added and subtracted during recovery, which a maximum does not allow. One 22 s pause would also cost 66 s of latency for good. |
| The longest listed segment | The first version. With scene cuts it changes whenever a long segment leaves the window. |
| The longest segment of the last 5 minutes, and no playlist before the first segment | Chosen. It is constant for a constant GOP. |

A rising target must not bring removed segments back, so the window starts at the latest of all its earlier starts. With this, 50 of 50 joins played; with splits every 4 s, 20 of 50 did. The price is latency: three times 10 s for a 250-frame GOP at 25 Hz, where the splits gave 12 s.

## Late tracks

hls.js creates its source buffers from the first segment, and failed on audio that started at 5 s although a discontinuity announced it.

| Option | Outcome |
|---|---|
| Hold the first segment until every track has started | Works only for a track that the PMT declares. Used for video, for up to 10.5 s. |
| Give all video-only streams silent audio | Not built: the later format is unknown, and it changes streams that need nothing. |
| Fill a segment from the later segment that has the track | Chosen: silent AAC frames, or two copies of the first picture. The replay then played 600 of 600 frames, up from 14. |

A viewer who joined before the track started still fails when it does, and must reload. A segment with one track can change while its broadcast lasts, so it is cacheable for 30 s, not a day.

## Surprises

- Chromium played through open GOPs and intra refresh, but could not join at either kind of recovery point. ffmpeg could. The publisher gets a warning.
- The browser test first called `play()`, and passed. With only `autoplay`, hls.js stayed at 0 s when audio preceded the first keyframe by 2 s, because it skips a gap only while it plays. That keyframe is now shown from the start of the audio, which adds no frame.
- With 7 packets missing from a frame, Chromium stopped with a decode error, before and after this change; with 70 missing it played. Omitting damaged frames would break the rule that HLS has every frame that ffmpeg decodes.
- A rewritten frame header must not break the continuity counters of the next segment. Spreading it over a multiple of 16 extra packets keeps them with no state.
- Of 46 sample streams that the previous version stored, 43 give the same frame counts as it served. The other three gain only silent audio.

## Video that pauses

A screen capture sends no frame while nothing changes, and the playlist stood still until the split at 60 s. Audio now splits segments every 4 s.

| Video in those segments | Outcome |
|---|---|
| None | The replay played. Live, with a 22 s pause, a playing hls.js stalled for good when the video returned, and one that joined in the pause failed with `bufferAppendError`. |
| The last keyframe, as for a late track | Shows an old picture for the whole pause, and corrupts the frames after it. Not built. |
| Generated skip frames | Needs slice headers for each profile, and nobody can join at them. Not built. |
| Every frame since the keyframe, one tick apart, at both ends | Chosen. Both players played through, and ffmpeg decodes the frames after the pause unchanged. |

An open GOP of H.265 starts at a CRA picture, whose unchanged repetition did not decode. The copy is a BLA picture, which restarts the count.
Only ffmpeg has decoded the result.

It costs two groups of pictures for each 4 s, at most the bitrate of a moving picture with a 2 s keyframe interval. A display may show an
earlier frame for one refresh at a segment boundary; that was not measured.
