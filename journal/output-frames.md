# One demultiplexer for all outputs

## Problem

SRT, RTMP, Low-Latency HLS and MP4 all need frames, and the log holds MPEG-TS in chunks. A demultiplexer per viewer
would parse and copy the same 6 Mbps 1,000 times. Outputs also need one timeline across sessions, which the log does not have.

## Options

| Option | Result |
|---|---|
| mediacommon's `mpegts.Reader` | Not built. It pulls from an `io.Reader` and fixes its tracks at the first PMT. It has no way to learn the chunk flags, which number HLS segments, and a session may change PIDs and codecs. |
| Pass the stored packets through to SRT | Not built. It keeps data tracks, but a restarted encoder changes PIDs and timestamps, and a skip breaks the continuity counters. |
| A push demultiplexer on package `mpegts`, and a feed per stream and node | Chosen. All samples of `mediatest` keep their pictures through it and the new muxer. |

Each reader still has its own muxer, so that its continuity counters and RTMP times have no gaps after a skip. That is one
copy per reader, which the socket's own cost dominates.

The feed keeps frames by number, for 3 s after their arrival. A linked list would have let one blocked reader hold any amount of a backlog.

## When a picture is complete

A video PES packet has no length, so it normally ends at the next one, a frame later. A chunk usually is one frame, and its last packet has
stuffing unless the frame fills it exactly. The demultiplexer completes the picture then.

The first version did so always, and the sample `frame-in-three-pes` failed: for such a muxer a chunk can start at the second PES packet of the
previous frame. The first picture of a session now waits for the next one, and a track that has ever split a frame always waits.

## Where a reader starts

The latest keyframe gives a picture at once, but a player that paces itself then stays up to one GOP behind. A first version took the latest
if it was under 200 ms old. A feed that has just started cannot tell that, because it is still catching up. A reader now waits for the
next keyframe, for up to 2.5 s. `baton forward` does not wait, since the start of a broadcast matters more there.

## Not done

- Frames that straddle or share PES packets, and parameter sets that occur once, [came later](normalized-frames.md).
- `playout.openLog` is where a node chooses the log. A live log that skips a backlog replaces the cursor there.
