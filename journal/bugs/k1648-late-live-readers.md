# K1648 to K1650, K2004: live readers stayed late, failed, or repeated video

**Found by** testers (models), with `baton read --follow --live` and with ffmpeg.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| K1648 | 10 to 17 s behind on a slow link, and for 40 s after an outage | The node applied its lookup of the latest keyframe two batches of 1 MiB late. | It checks the age of the next chunk every 32 KiB, and skips only between frames. |
| K1649 | 8 s behind for good after the consumer stalled | Those seconds waited in socket buffers, which the node does not see. | `client.Reader` receives ahead, and skips what has waited in its queue for 3 s. |
| K1650 | Exit with `offset_trimmed` after an outage | Only a request without an offset looked for a keyframe. | Every live cursor, also that of `baton forward`, skips what retention has removed. |
| K2004 | A reconnecting ffmpeg got a GOP twice, and then the next broadcast | It repeats its URL with `bytes=0-`, and a live read had no redirect. | A redirect adds `broadcast_offset` and `join_deadline`. After that time, the URL starts at the next keyframe. |

The client does not compare a chunk's time with its own clock. That clock may be wrong, and the chunks of a late publisher are old although no newer ones exist.
For the same reason the node skips only to a keyframe that has been committed for 200 ms, which a reader that keeps up has passed.

**Tests.** `logreader/live_skip_test.go`, `client/reader_queue_test.go` and `TestReconnectOfALivePlayerRepeatsNothingAndKeepsItsBroadcast`. The scripts now measure 3.6 s on the slow link,
2.0 s after the outage, and 2.1 s after the stall.

**Cost.** A live `Reader` has a goroutine, and holds up to 64 MiB. ffmpeg misses up to one GOP at each reconnect. If it reconnects within 1 s of its first request, it still repeats that GOP.
