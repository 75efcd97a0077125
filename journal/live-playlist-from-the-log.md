# `live.m3u8` as a function of the log

**Problem.** The playlist depended on what one node held: where it had joined the shared feed, how much history it had loaded, and which parts it listed
([K1614](bugs/k1614-part-target-changes.md) to K1618, [K986](bugs/k986-live-pause-of-one-track.md)).

**Check.** `TestNodesThatStartAtRandomTimesAgreeAndFollowTheSpecification` generates streams of 0 to 60 frames per second, with scene cuts, dropped pictures, pauses of either track, audio that leads or lags, and restarts.
Nodes start at random times, and must have the same text and bytes. Each reload is validated against RFC 8216bis. CI runs 24 seeds, and `-seeds` runs more.

| Question | Options | Choice |
|---|---|---|
| Source of the frames | History and then the shared feed; a cursor and a demultiplexer for each window | The latter. It has no join, and a stream with only `live.m3u8` holds no feed. |
| Audio | By arrival, limited to the listed duration; by media time | By media time, in the part in which a frame ends. Every part then has audio, which starts before its video, so hls.js always follows one track. |
| Bounds of the window | From the durations of the parts; from the timestamps of the marks | The marks, which the index has too. They lack the duration of a timeline's last segment, so the window can be below three target durations while that is the longest. |
| State from earlier frames | Unlimited, with a hash; at most 4 s | 4 s, which a node packages first. The hash remains for trimmed logs. |
| Target duration | The longest listed segment; that of the last minute | The latter, so that scene cuts do not change it. It must still rise for a longer segment (K43). |
| Rolling upgrade | Keep the packager of 0.4 until the minimum release is 5; new names at once | New names. hls.js fails on a changed URI of a listed segment, so a viewer would have to reload at the switch either way. Each release replies 503 to the other's names, which nginx retries on another node. |

**Wrong guesses.**

- A part without a frame, as at 1 frame per second without audio, was a fragment without samples. hls.js never counts that as loaded, and sent 5,559 requests in 34 s. By its source, `GAP=YES` makes it
  wait for a keyframe. One sample of no bytes gave 174 requests. mediacommon refuses such a sample, so segments omit it.
- The parts of the last three target durations were listed, so a rising target brought back older ones. hls.js then lost which parts it had loaded, and stopped.
- A node that starts in a pause of the video needs the keyframe before it, and also the 4 s before that keyframe. One seed of 300 showed it.

**Not done.** A timeline of over 60 hours overlaps the next one, whose first part ffmpeg then discards. A larger distance would make the cycle of timelines shorter.
