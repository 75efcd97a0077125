# Times and gaps are normalized once

## Problem

The log's bytes were right, but each output repaired times in its own way. An MP4's audio was 1.5 s early after five reconnects, one late
timestamp cost 8 s of audio, and pictures were delimited by timestamps (K1600 to K1607, K1300).

The check came first. `TestEveryOutputHasThePicturesAndTonesOfItsSource` draws three sessions with gaps, drift, outliers, pauses, B-frames, changed formats
and random PES boundaries. ffmpeg decodes each output, and the test compares picture hashes, their times, and each tone's position by sample count.
Before the change, 141 of 144 outputs failed. Now 297 of the first 300 streams pass in every output, and CI runs 16. In each of the other three, an
outlier coincides with another fault, such as a discontinuity. One tone is then lost or 0.1 s early, or a keyframe is 0.3 s late.

## Where a picture ends

| Option | Result |
|---|---|
| Always wait for the next picture | Exact, and one frame later for everyone. MP4 files do so. |
| **NAL headers, and the end of a chunk until the muxer has split a picture once** | No delay for usual muxers. One that splits only rarely costs one damaged picture per output. |

The first version assumed that ingest realigns a keyframe's PES packet. It does so only to add parameter sets, so a discontinuity can start with the end
of the previous picture. The state "splits pictures" at first outlasted a session, and 3 of 150 streams then had other segments on a node that started later.

## Outliers

| Option | Result |
|---|---|
| Hold every frame until the next | Not built. Audio comes in batches of 0.35 s, and an idle screen would show each picture only at the next. |
| Hold after a jump, with a timer | Not built. The bytes of `live.m3u8` would depend on when a node got them. |
| Below 1 s, keep each presentation time and hold nothing | Built first. Only the outlier has a wrong time, but ffmpeg delays all later pictures to it. |
| **Hold after a jump of 0.1 s until the log decides** | The frames move back if the timestamps return. Another track, the chunk's time of receipt, or 1 s of their own confirms them. |

Video that passes an audio outlier confirms nothing: with batches it does so before the next PES packet, which lost tones in the first version.
With a variable frame rate, a short step after a long one at first looked like a return; pictures must now step back.
B-frames without decode times step back by design, so the slice type exempts such a track. An outlier among them gets only a nearby time.
A keyframe that is up to 10 s early looks like a restart and a pause, and inserts that pause.

## The sample count

Many players count samples and ignore later timestamps. `Timeline` therefore adds or drops a frame once the count is 30 ms from the timestamps.

- Moving every frame to its counted position was built first. That shifts the audio by up to half a frame, and the promise check allows 2 ms. Frames now keep their timestamps, unless those [have jitter](bugs/k2065-audio-jitter-becomes-silence.md).
- SRT and RTMP fill only gaps of up to 1 s. Silence that follows a longer gap would stall a live player for as long. Silence during the gap would displace the audio
  that ffmpeg holds until its end. Their receivers must follow timestamps anyway.

`live.m3u8` needs the same bytes on nodes that start at different times, and hysteresis is a memory without an end. `AudioGrid` instead puts frames at multiples of their duration,
by the mean error of the last 1.5 s. Its frames must move, since a browser trims an overlap, which would undo an inserted frame (by reading; not tried). If the mean stays at the middle
between two positions, the grid alternately adds and drops a frame. By estimate, that affects 1 in 1,000 streams with timestamps in milliseconds at 44.1 kHz, and a
tenth of the time of one with 10 ms of jitter.

## A new sample rate in MP4

K1601 stays open. Chromium 156 got 48 kHz and then another rate in three forms:

| File | Result |
|---|---|
| A second sample description, as served | The later audio has the wrong speed. ffmpeg plays it right. |
| A second audio track with an edit list | The later audio is silent. |
| A second `moov` box before further fragments | A decode error |

Only resampling would give one configuration. Refusing the range would deny a valid file to every other program.

## Cost

Medians from camera to decoded picture in seconds, alternating with 0.4 on a busy machine (`measure_live_delay.py`). The change of `live.m3u8` also includes [its new packager](live-playlist-from-the-log.md).

| Output | 0.4 | Now |
|---|---|---|
| RTMP | 0.09, 0.10, 0.10 | 0.09, 0.09, 0.09 |
| SRT | 0.25, 0.26, 0.26 | 0.25, 0.25, 0.25 |
| `live.m3u8` | 1.34, 1.13, 1.59 | 1.09, 1.52, 1.33 |

The second search for start codes slows the demultiplexer from 564, 482 and 516 MB/s to 477, 433 and 454.
The promise check now omits silent frames, and allows the audio of `live.m3u8` half a frame more than its 2 ms.
