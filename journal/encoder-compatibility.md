# What real encoders send over RTMP and SRT

The first remuxer followed the FLV specification and took H.264, H.265 and AAC-LC. Of 67 scenarios from
public bug reports and sample files, 30 failed, here or in HLS. The rule is now that what ffmpeg decodes from the
input decodes from the stored MPEG-TS, and the tests compare the MD5 of every decoded frame. Further
inputs came from the issues and commits of mediamtx, SRS, OBS and RootEncoder. They are imitated by
editing ffmpeg's tags; no phone or camera was tested.

## Which tracks exist

| Option | Outcome |
|---|---|
| Trust `onMetaData` | Removed. It refused AAC that was announced as another codec, and cameras omit it. |
| List a track at its sequence header | Removed. An encoder may send a header and never a frame. |
| Probe for 2 s, as gortmplib does | Not built. It is the whole resume budget. |
| Queue until both kinds have a frame, for at most 250 ms, or 1 s for an announced track | **Chosen.** A usual stream waits for one frame. |

The same queue waits for a late sequence header. One queue for all tracks keeps their interleaving
and has one memory limit. It delays the other tracks for up to 1 s.

## AAC

mediacommon parses only AAC-LC and discards the program config element, so that parser is our own.
The element is written into every frame, since a decoder may start at any segment. What ADTS cannot express
goes into LATM with `audioMuxVersion` 1, whose length field makes it unnecessary to parse ELD or
USAC records. No encoder for those was available, so only channel configuration 12 tests LATM.
One real HE-AAC sample decoded identically in 61 of 61 frames; the tests in CI cover only its signaling.
Chromium plays no AAC with a program config element, in hls.js or natively.

## Codecs

AV1 stays refused: ffmpeg 9.0.2 writes it to MPEG-TS as private data and does not read that back, so
there is no reference for it. H.266 is stored.

## The chunk reader

gortmplib's reader has no extended chunk stream IDs, requires the extended timestamp in chunks of
format 3, which OBS omitted until 2024, and takes the delta after format 0 for 0. None of this can be
configured, so the reader is our own. It also replaced the byte accounting in the socket that
bounded the library's buffers.

## SRT

A takeover was canceled after 1.5 s without a repeated handshake. gosrt and RootEncoder send theirs once.

| Option | Outcome |
|---|---|
| Never cancel | Not built. An abandoned attempt could evict the retry of the same encoder. |
| A longer timeout | Not built. The caller's connect timeout is unknown. |
| Cancel on silence only after two repeats, or once the same host and stream ID try again | **Chosen.** A retry on another node is not seen. |

One run with GStreamer ended with a different audio frame among 140 of 140. Removing the last datagram
from a recording gives exactly that, but 960 further runs did not reproduce it. Both possible causes are
handled: the receiver takes one more tick after the shutdown packet, and the tests keep `srtsink`
open, as `linger` does for ffmpeg.

## Wrong guesses

- *A frame that starts with a start code is Annex B.* A NAL length from 256 to 511 is `00 00 01 xx`, so one
  truncated frame would have switched the framing for good. After the first frame only a 4-byte start code does.
- *MPEG-4 Part 2 in FLV keeps its start codes.* ffmpeg 5.1 and 9 replace them by lengths, and 9 cannot read the result.
- *librtmp omits the extended timestamp.* Debian's build published with the old reader too, so only the
  unit test covers the omission.
- *A track needs one converter.* A change of codec inside the queue then relabeled the earlier frames.

## CPU

Percent of one core per 6 Mbps stream in the agent, from `BenchmarkEncoderIngest`, alternating, at a
load average of 45 to 166. The SRT path did not change, so its row shows the noise.

| Agent | Before | After |
|---|---|---|
| RTMP | 1.49, 1.78, 1.84 | 1.63, 1.94, 1.52 |
| SRT | 2.20, 2.50, 2.11 | 2.44, 2.34, 1.79 |
| RTMP, five agents of each side by side for 30 s, on `baton dev` | 2.93 to 3.03 | 2.93 to 3.17 |

The remuxer alone converts 462 MB/s (`BenchmarkRemuxer`), which is 0.16% of a core per stream.
