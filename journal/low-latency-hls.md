# Low-Latency HLS

## Problem

`index.m3u8` is over 12 s behind the camera, and its MPEG-TS plays neither HEVC on Apple devices nor Opus in browsers. A URL must have the same bytes
on every node, although nodes start to package a stream at different times.

## Choice

gohlslib's muxer numbers segments from its own start and writes no discontinuities, so it was not tried. Segments are those of package `hls`, and
a part is a function of its segment's frames. A node that starts packages the last 10 s from the log and then joins the shared feed. The first of those
segments is not listed, and only supplies the audio format. Audio and video share one playlist, which halves the requests.

## What failed

- A node that started in a pause had no complete frame, and so never learned where the feed begins. The feed now reports its offset.
- With the source's own times, ffmpeg 5.1 and 9 discarded the first part after an encoder restart, whose times step back. Each timeline now starts 60 hours above the last.
- hls.js 1.7.5 fires no `ended` event if its buffer has a hole below 0.1 s, as a discontinuity usually leaves: `_streamEnded` takes the rest for a second range.
  It plays to the last frame. The test first waited for the event, and failed in about half of its runs with Opus.

## Measurements

All are single runs on 4 CPUs of a host with a load average of 75 to 120 on 32. The five nodes, the encoder and every viewer shared those CPUs.

| Camera to picture, p50 | Owner's city | Farthest city |
|---|---|---|
| Raw read | 0.15 s | 0.19 s |
| RTMP | 0.08 s | 0.12 s |
| SRT, latency 120 ms | 0.24 s | 0.28 s |
| hls.js, hold-back of 3 parts | 1.77 s | 2.29 s, and 1.82 s as the only player |
| hls.js, hold-back of 2.5 parts | 1.31 s | 2.30 s |

A trace of the only player showed the playlist 0.2 s behind the camera. hls.js took 0.8 s to load ten parts from the keyframe, one after another, and with its
default settings it never catches up on that.

`BenchmarkOutputFanOut`, with an ack p99 of 105 ms without viewers:

| Viewers | Node's cores | Ack p99 | After the change |
|---|---|---|---|
| 1,000 HLS, 1 Mbps | 1.73 | 355 ms | One playlist text for all: 1.03 cores, 637 ms |
| 1,000 HLS, 6 Mbps | 1.12, at 5.4 Mbps each | 599 ms | 1.46 cores at the full rate, 455 ms |
| 200 SRT, 1 Mbps | 0.71 | 108 ms | UDP segmentation offload: 0.48 cores, 144 ms |
| 200 SRT, 6 Mbps | 1.23, at 2.8 Mbps each | 342 ms | 0.93 cores at the full rate, 174 ms |

HLS misses 300 ms on those 4 CPUs. The measuring publisher shares a process with the viewers, so the node's part of that is not known. Each request
also takes the event loop's lock to read the cluster's time.

One further run of each had all 32 CPUs, at a load average of 50 to 100. hls.js was 1.03 s behind in the owner's city and 0.93 s in the farthest.
1,000 HLS viewers of 6 Mbps got the full rate from 1.81 cores, with an ack p99 of 244 ms.

## Two failures of hls.js 1.7.5 with other inputs

- **A playlist that ends with a segment's URI.** After a discontinuity the next segment waits for its audio format, and had no preload hint. hls.js then takes the
  last segment for the next one, and fails with a discontinuity sequence mismatch at the reload: 4 of 4 joins of two encodings in a pipe, and none once that
  segment stays open until the new timeline has a part.
- **A start within the first segment.** A viewer who waited for a broadcast got the playlist at the first keyframe after it, and hls.js loaded that segment's parts
  in a loop until it left the window: a stall of 6 s with keyframes every 2 s, and of over 15 s with x264's default, at up to 160 requests per second. Later joins
  were not affected. The first playlist now waits for four parts of the second segment. At 1 frame per second the hold-back is 2.5 s, and the stall remains.

## The last part of a broadcast

In 1 of 24 runs with AAC, hls.js stopped 0.52 s before the end. The suspect was a shorter audio track, but a trace of its requests showed that it never loaded the last
part, which had 0.2 s of video and the muxer's last 0.5 s of audio. That part was first listed together with `EXT-X-ENDLIST`, and `getFragmentAtPosition` selects
the current segment again only in a live playlist. The end is now listed 1 s after the last part. A separate segment for that part would have broken the numbers of `index.m3u8`.
A first version listed the last segment as complete in that second. hls.js then added about 10 s to the duration, and 8 of 20 runs failed, so the segment stays open.
