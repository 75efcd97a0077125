# Continuity counters jumped where Baton joined packets

**Problem.** Every connection restarts its continuity counters. ffmpeg's `handle_packet` takes a jump without `discontinuity_indicator` for a loss, and flags the PES packet
*before* it. After three RTMP publishes `-xerror` failed, and `+discardcorrupt` dropped the last frame of each connection. Its HLS demuxer ignores `EXT-X-DISCONTINUITY`, so replays failed too.

| Option | Result |
|---|---|
| Continue the counters | Needs the last counter of each PID from another node or an earlier process, and rewrites every SRT packet |
| Set the indicator at the start of every HLS segment | Needs no lookup, but on the PCR's PID it declares a new time base each time, and no segment would be its stored bytes |
| Set it only at joins | Chosen |

The indicator goes into the packet's adaptation field. A table gives two bytes of its stuffing for one, so that PAT and PMT stay the first two packets. Any other packet gets a predecessor without payload.

| Join | Marked |
|---|---|
| A direct connection to a stream with earlier bytes; any connection to the agent, which may not know | In the stored bytes |
| A codec change over RTMP, at which astits restarts the counter | In the stored bytes |
| Sessions from a pipe or a client, and recordings of earlier releases | Only in HLS, at the first segment of a timeline |
| HLS filler, before and after it | In HLS |

A segment must know whether its predecessor may end with filler. The cached content of that one says so, and otherwise it is read once, which only the first segment after a seek costs.

**Not marked.** A jump inside a PES packet, after an SRT gap, or within the user's own input: those are, or look like, real losses. Tables that HLS repeats keep the counter of their original, which no frame depends on.

**Tests.** `TestJoinedSessionsHaveNoCorruptPacket`, `TestReplayOfTwoSessionsHasNoUnmarkedCounterJump`, `TestCodecChangeHasNoUnmarkedCounterJump`.
