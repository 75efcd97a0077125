# `live.m3u8` as a function of the log

**Problem.** The playlist depended on what one node held: where it had joined the shared feed, how much history it had loaded, and which parts it listed
([K1614](bugs/k1614-part-target-changes.md) to K1618, [K986](bugs/k986-live-pause-of-one-track.md)).

**Check.** `TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification` generates streams of 0 to 60 frames per second, with scene cuts, dropped pictures, pauses of either track, audio that leads or lags, and restarts.
Nodes start at random times, and must have the same text and bytes. Each reload is validated against RFC 8216bis. CI runs 24 seeds, and `-seeds` runs more.

| Question | Options | Choice |
|---|---|---|
| Source of the frames | History and then the shared feed; a cursor and a demultiplexer for each window | The latter. It has no join, and a stream with only `live.m3u8` holds no feed. |
| Audio | By arrival, limited to the listed duration; by media time | By media time, in the part in which a frame ends. Every part then has audio, which starts before its video, so hls.js always follows one track. |
| Bounds of the window | From the durations of the parts; from the timestamps of the marks | The marks, which the index has too. They lack the duration of a timeline's last segment, so the window can be below three target durations while that is the longest, and by a fraction of a second after a pause of the video. |
| State from earlier frames | Unlimited, with a hash; at most 4 s | 4 s, which a node packages first. The hash remains for trimmed logs. |
| Target duration | The longest listed segment; that of the last minute | The latter, so that scene cuts do not change it. It must still rise for a longer segment (K43). |
| Rolling upgrade | Keep the packager of 0.4 until the minimum release is 5; new names at once | New names. hls.js fails on a changed URI of a listed segment, so a viewer would have to reload at the switch either way. Each release replies 503 to the other's names, which nginx retries on another node. |

**Wrong guesses.**

- A part without a frame, as at 1 frame per second without audio, was a fragment without samples. hls.js never counts that as loaded, and sent 5,559 requests in 34 s. By its source, `GAP=YES` makes it
  wait for a keyframe. One sample of no bytes gave 174 requests. mediacommon refuses such a sample, so segments omit it.
- The parts of the last three target durations were listed, so a rising target brought back older ones. hls.js then lost which parts it had loaded, and stopped.
- A node that starts in a pause of the video needs the keyframe before it, and also the 4 s before that keyframe. One seed of 300 showed it.

- The first playlist was published at the committed offset that the index had reported. A distant node reached that 0.5 s late, and its first viewer stayed that far behind.
  The window now asks for the offset again until it has it within 50 ms (`TestFirstPlaylistHasWhatWasCommittedWhileTheNodeRead`).

**Delay.** `measure_live_delay.py --outputs hls,hls_far_city` ran alternately, on 8 shared CPUs of a host with a load of 70 to 120 on 32. Its encoder sends RTMP, so no part waits for a PES packet.

| Median seconds | Owner's city | Farthest city |
|---|---|---|
| 0.4, beside the first version | 1.00, 1.02, 1.17, 0.98, 1.11, 1.06 | 1.05, 1.00, 1.03, 1.02, 1.06, 0.94 |
| First version | 1.17, 1.05, 0.97, 0.97, 1.06, 0.92 | 1.32, 1.75, 1.67, 1.61, 1.20, 1.48 |
| 0.4, beside the final one | 1.25, 1.09, 1.19 | 1.11, 1.20, 1.27 |
| Final | 0.95, 1.15, 1.00 | 0.93, 1.10, 1.11 |

**Cost.** With ffmpeg's default MPEG-TS, a part waits up to 0.35 s for its audio, which was not measured. `demux.AudioGrid` moves audio by up to half a frame, also if its timestamps are exact.
Stored times in the fragments would overlap at each correction, which a browser may trim.

**Not done.** A timeline of over 60 hours overlaps the next one, whose first part ffmpeg then discards. A larger distance would make the cycle of timelines shorter.
