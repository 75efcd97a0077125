# Byte ranges of `/data`

**Problem.** `/data` ignored `Range`. `curl --continue-at` failed, `ffmpeg -ss` gave no frames, and ffmpeg with
`-reconnect_streamed` requested a dropped live read again and wrote the stream twice, with status 0.

**Choice.** Positions count from the first byte of the URL's reply. A resumed read opens its cursor at the
requested position, so it works after retention has removed the URL's own start. A URL whose first byte can move refuses a
range that skips bytes: ignoring the header is legal, but a careless client then appends the wrong bytes.

| Option | Result |
|---|---|
| `http.ServeContent` over a seekable cursor | Not built. It needs a length, which a following read lacks, and sends the status before the first chunk, so an unreadable range could not name its cause. |
| `Content-Range: bytes N-M/*` for a following read, as in RFC 8673 | ffmpeg 5.1 parses `*` as 0. It reconnected once, took the second drop for the end, and exited with 0 after 242,609 of 488,236 bytes. |
| A nominal length of 2^53 − 1 (chosen) | ffmpeg 5.1 and 9.0 each wrote 600 of 600 live frames across six drops. A player that trusts the length seeks to its end, so a range past the committed offset gets 416 and does not wait. |
| A redirect from `start=keyframe` to a fixed offset | Built later, only for a request with `Range` ([K1620](bugs/k1620-resumed-read-gets-other-bytes.md)). It breaks clients that follow no redirect, and a cacheable one would pin a browser to an old keyframe. |

GStreamer 1.22's `souphttpsrc` did not reconnect to a following read: it ended at the first drop, without repeating a byte.

A `start_time` is fixed only while earlier media is retained, or nothing was ever trimmed. That takes one or two more lookups,
which only a request with `Range` pays. Three faults of the first version were found on real processes:

| Fault | Choice |
|---|---|
| The refusal had status 416, which curl and wget take for a complete download. Both exited with 0 and a truncated file. | It is 409. |
| With `start_time` at the present, a keyframe in flight moved the start: 11 of 150 resumes of a stream with 1 s between keyframes got other bytes. | A raw read waits up to 3 s for the chunk after that time. It then starts anyway, without `Accept-Ranges`, since a 503 would fail reads that worked in release 3. wget ignores that header, so it is now a 503 after all. |
| Retention removed the keyframe of a start, and the first retained segment had none. The start then fell back to a later chunk, and passed for fixed. | The lookup reports that it reached the trimmed part. |

**Other origins.** A request with credentials needs its origin named, and need not carry a cookie, so every reply of a media route
names it. The cost is `Vary: Origin`, which a CDN must honor. The other routes keep the wildcard: a proxy that turns a
cookie into a token would otherwise expose them to every page.

**Compression.** A day's replay of 3,925,022 bytes has 1,172,215 with stateless gzip, against 1,143,321 with a
kept window. Stateless was chosen because a stalled viewer then holds no compressor.
