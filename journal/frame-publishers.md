# Publishers of encoded frames

## Problem

Lossless resume needed the agent, which no phone or browser can run. The TypeScript example imported `node:` modules, and set no keyframe flags, so nothing that it stored played as HLS.

## Go and gomobile

| Option | Result |
|---|---|
| mediacommon's MPEG-TS writer, then `client/mpegts` | It takes split NAL units and raw AAC. Start codes against length prefixes, parameter sets that an encoder sends once, and a late track would all need new code. |
| Wrap each frame as a tag of Enhanced RTMP, for the existing remuxer | Chosen. That code already handles all three, and the frames get the flags of every other input. It costs one copy per frame, and rounds times to 1 ms as RTMP does. |

`mobile` is in the root module. A nested one would keep `x/mobile` out of `go.mod`, but would need a `replace` directive, and a `go mod tidy` after every change of the root's dependencies.
`gomobile bind` needs the NDK or Xcode, so the tests run `gobind` and cross-compile without cgo. They fail if `gobind` skips a declaration, which it otherwise does in silence.

A change of network cancels a context that the dials, the retry delay and the attempt depend on. Closing the sockets from `Config.Dial` needed no change of the client, but leaves
a retry delay of up to 1 s and any stuck dial, and `Dial` disables proxies.

## Browsers

Probed in Chromium 156 on Linux: WebCodecs encodes H.264 and Opus, but not AAC or MP3. hls.js plays no Opus from MPEG-TS, so Opus would have given silent HLS. The package loads an AAC encoder in WebAssembly instead.

| Part of Mediabunny 1.66 | Used | Reason |
|---|---|---|
| Capture of tracks | Yes | `MediaStreamTrackProcessor` is on the main thread only in Chromium. In Chromium the two tracks also had unrelated clocks: 0.44 s and 13,316 s. |
| AAC encoding and ADTS | Yes | It chooses between the browser's encoder and WebAssembly. |
| Video encoder | No | Its bitrate is fixed, and it drops frames without a count. |
| MPEG-TS muxer | No | It holds a whole GOP to derive decode times, and writes the tables once. Ours has 130 lines. |

**Wrong guess.** Writing frames as the two encoders returned them seemed enough. On a loaded machine HLS then had 983 audio frames for 907 stored ones: the AAC worker had fallen behind,
a segment had no audio, and HLS filled it with silence. Video now waits for the audio, for up to 5 s.

**A full buffer.** A camera cannot be blocked. Dropping the oldest chunks would break the session's offsets, and dropping encoded frames breaks the GOP. So capture pauses, which loses the same time
but leaves every stored frame decodable, and the pause is counted. A spool in the origin's private file system was not built: a browser can evict it, and it needs a worker for synchronous writes.

**One connection.** The session is `baton.v2` for the standby and for reports, without joins or pieces. Silence is counted in timer ticks, so a stalled page does not leave a healthy node.
