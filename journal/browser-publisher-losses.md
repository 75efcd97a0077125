# A browser that loses no encoded frame

The rule: once `done` has settled, the frames that were encoded are those stored plus those offered. K1500 to K1507 in [bugs/](bugs) broke it or went with it.
The options that were not kept were rejected by reading, not measured.

| Question | Kept | Rejected |
|---|---|---|
| Frames that leave an encoder after a failure, or at a full buffer | Append them anyway, and stop the capture | A larger reserve depends on the bitrate. A second list for leftovers is one more place to forget. |
| The interleaver | It holds video only while the audio encoder is over 0.2 s behind its own input, and every stop flushes it | Without it, HLS adds silence on a loaded machine ([earlier result](frame-publishers.md#browsers)). Waiting for absent audio delayed all video by 5 s. |
| A new audio format | Replace the track's Mediabunny source, and keep one clock outside it | Reading tracks ourselves would need the fallbacks for Firefox and Safari. |
| The AAC encoder offline | A static import | A preload can fail or be late, and its audio would then follow the video by the whole outage. A top-level `await` fails in bundles that are not ES modules. |
| A closed page | IndexedDB, written behind, and offered as a file | Delivering it needs the token and a synced session, and would replace whoever has the stream by then. |
| Equality with Go | Go's `Chunker` marks the bytes that TypeScript has muxed, in every run of the test | Stored vectors would not follow a change of the Go rules. |
| Firefox's delay of WebSockets | An HTTP probe, only for a server that has answered one | An unconditional probe never reconnects under a content security policy that allows only `wss:`. |

**Wrong guess.** The port of the marker left audio frames out of the picture group. Go counts them while audio is the main track, which the 120th seed showed.

**Ticks.** Silence was counted in ticks so that a stalled page would not leave a healthy node. With elapsed time a stall starts a probe, which the next frame cancels. Only a stall of 10 s leaves the node, which has closed the connection by then.
