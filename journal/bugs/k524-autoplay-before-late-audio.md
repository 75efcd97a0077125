# K524: hls.js with only `autoplay` waits at a segment whose audio is stored late

**Found by** a developer (a model) who repeated the e2e tests. `TestBrowserPlaysHLSThroughAHandoff` failed once in 9 runs with the nonfatal error `aborted`.

**Cause.** ffmpeg's MPEG-TS muxer packs 0.3 s of this clip's audio into one PES packet, and writes it when it is full. The audio of a segment can thus start that long before its
keyframe (11.106 s against 11.423 s), not after it, as first assumed. hls.js gives the segment's position to its earliest sample, and corrects
its start position by at most 0.25 s. Beyond that it seeks outside its buffer and cancels its own next request, and it skips a gap only while it plays.
7 of 26 live joins started after 21 s instead of 2 s, when the player jumped to the live position. A replay from such a position did not start within 45 s. No data is lost.

**Contract.** This is a defect of the player, so a page must call `video.play()`: in 63 joins, the 9 that met the gap started within 3.2 s.

**Attempts.** A live join starts three target durations, 12 s, before the end, which is a boundary of 2 s segments.

| Change | Joins that waited, of 20 | Why it is not the fix |
|---|---|---|
| None | 5 | |
| `EXT-X-START:TIME-OFFSET=-12.4` in the live playlist | 0 | It overrides the player's setting: with `liveSyncDuration: 5` the latency rose from 5.3 s to 13.1 s. It does not help a replay. |
| `target_duration=3` | 0 | It only moves the position off the boundary for this keyframe interval. |
| `startOnSegmentBoundary` in hls.js | 0 | It is the player's option. |
| `-pes_payload_size 0` in ffmpeg | 0 | It is the encoder's option. |
| Move that audio to the previous segment | Not built | That segment is served before the audio is stored, and the bytes of `immutable` URLs would change. |

[K820](k820-autoplay-fails-a-live-join.md) has the same workaround, but another cause.

**Tests.** `TestBrowserStartsAtAPositionBeforeTheVideoOfItsSegment` calls `play()`. The handoff test joins at a segment that depends on the start time of the browser, so it now
ignores a nonfatal `aborted` before playback starts. Every other error, and every error or stall during playback, still fails it.
