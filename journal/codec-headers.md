# Codec headers in the outputs

## Problem

MP4, `live.m3u8` and RTMP let a library parse the whole SPS to write their headers, and its error ended the output (K1608). The headers also lacked
what the library did not write (K1609 to K1613). The rule is now that of `ffmpeg -c copy`: `codec_headers_test.go` compares the decoded frames, the probed fields and the
sample entry of each container with ffmpeg's. 27 of its first 31 cases failed before.

## Parsing the SPS

| Option | Result |
|---|---|
| mediacommon | Fails on sub-layer profiles and levels, long-term pictures and a truncated VUI. Its `hvcC` kept emulation prevention bytes. |
| mp4ff | Reads H.264 only up to the aspect ratio, but for H.265 returns nothing after any later defect, even one surplus byte. Its `avcC` always says 4:2:0 in 8 bits. |
| `mpegts.ParseSPS` | Chosen. It needs the fields up to the picture size, and takes the aspect ratio if it gets that far. mp4ff is the oracle of its fuzz test. |

`demux.Format.EncodeRecord` writes the record that MP4 and FLV share, and cannot fail. An invalid SPS is removed from its frame, which then gets the previous one.
The first version also removed it without a previous one. SRT then lost all video of a stream that it had carried, as two tests with synthetic sets showed. Such
frames now pass to SRT, and the other outputs start at the next valid keyframe.

## The program config element

ffmpeg writes it into its first ADTS frame only. Direct ingest now repeats it in each PES packet, which takes one more transport packet, and shifts the continuity
counters. Keeping the counters, as for parameter sets, takes 16 packets, which would double ffmpeg's audio. The demultiplexer adds the element to each frame for SRT, and
removes it for the containers that have it in their header. A pipe is stored unchanged, so a node [searches the start of its timeline](bugs/k1611-late-reader-of-surround-aac.md).

## Which audio each output carries

Each was tried in Chromium 156, with hls.js 1.7.5 for the playlist:

| Audio | MP4 file | `live.m3u8` |
|---|---|---|
| Opus 5.1 | Plays | Plays |
| AAC with a program config element | Plays | No video either: the append fails |
| MP2, MP3 | Plays | No video either: `bufferAddCodecError` |
| AC-3 | Video only | Not tried |

So files carry all of them, and the playlist only what hls.js plays. RTMP omits AC-3, because a receiver without Enhanced RTMP gets the video today.
An omitted track is named to the reader.

AC-3, E-AC-3 and LATM are split only if a whole PES packet has frames of the usual form. A parser that skips unknown bytes, as for ADTS, would remove dependent
substreams and other forms of LATM from SRT. Gaps in AC-3 and E-AC-3 get no silence.

## Cost

`BenchmarkChunker` gave 686 to 700 MB/s, and 653 to 772 MB/s before, on a busy host. Each of the five fuzz tests of these parsers ran for 10 minutes without a find.
