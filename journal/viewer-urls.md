# Viewer URLs

## Problem

In release 4 one segment URL had to be constant across reloads, shared by all viewers in a CDN, and end with a viewer's token. No URL can be all three, so a revoked viewer kept
hours or a year of access ([K27](bugs/k27-segment-urls.md)). The goal: 30 s after a revocation or an expiry, a viewer gets nothing that it had not already requested.

## Design

A playlist lists a viewer URL, which is constant and ends with the token. It redirects to a shared URL for that one segment, whose expiry may now depend on the time of the request.

| Option | Result |
|---|---|
| Shared URLs that last 30 s | Not built. An ended playlist is loaded once, and a CDN would fetch a recording again for each viewer. |
| The token itself in each URL | Not built. It copies a header's token, which may be an administrator's, into the playlist, and has up to 4 KB. |
| A signed expiry and token IDs, valid only for the stream's files | Chosen: 68 characters for a token of `baton token`. |
| That alone, without a signature per file | Not built. A viewer could ask for any range of offsets, or for a segment that is still open, and keep its shared URL. |
| A text per viewer | Not needed. The cached pages have a marker byte, which the reply replaces in steps of 16 KiB. |
| A redirect for each part of `live.m3u8` | Not built. A player that loads parts of 200 ms in turn could not keep up above a round trip of 100 ms. |
| Shared part URLs that last 8 to 18 s | Chosen. Their period starts with the segment, so viewers at the live end share one. |

A node that is cut off accepts tokens for 30 s after its last verification, so it signs no part beyond that time. A healthy node has 20 s left, which is why 18 s is the limit.
The redirect also checks the stream's record, so a deletion stops listed URLs although a CDN has the segment.

**Upgrade.** A node of release 4 refuses a viewer URL, so below the minimum release 5 playlists list its URLs unchanged. A URL with both signatures would work on both releases, but a CDN
would then store a copy per viewer. The URLs of an open playlist change once at the raise. hls.js 1.6.0 to 1.6.7 stop at any such change; they were not run again.

## Measurements

Three nodes were upgraded from 21b13ca5 behind nginx, which cached and changed the node at each request. Eleven players ran for 80 s across the restarts and the raise: hls.js 1.7.5, ffmpeg 5.1 and ffmpeg 9 on all
three playlists, and Chromium's own player on `index.m3u8` and `replay.m3u8`. In two runs none stopped, and each ffmpeg had 2,000 of 2,000 frames.
In one, hls.js stalled for 3 s on `live.m3u8` in its first 10 s, before the raise; the cause was not examined. With `proxy_cache_lock`, nginx fetched each of 147 files once; without it, 4 of 235 twice.
30 s after a revocation, and 26 s after an expiry, all of the about 100 listed URLs of each token were refused.

The CPU time of a node per request, in µs, in three alternating runs on three cores of a host at a load average of about 70:

| Request | 21b13ca5 | Now |
|---|---|---|
| `index.m3u8` | 1,530, 1,450, 1,790 | 1,320, 1,750, 1,410 |
| `live.m3u8` | 396, 266, 333 | 323, 363, 366 |
| `replay.m3u8` of 30 minutes, with gzip | 2,250, 1,550, 2,300 | 2,250, 2,550, 2,750 |
| A part | 305, 205, 220 | 310, 255, 335 |
| A redirect | None | 280, 240, 250 |

A viewer of `index.m3u8` with segments of 2 s thus costs about 0.13 ms more per second, a sixth of its reloads, and one round trip to a node per segment. That playlist grows from 1.5 to 2.6 KB, `live.m3u8`
from 6.2 to 6.6 KB, and the compressed replay by 6%. `scripts/measure_live_delay.py` gave a delay of `live.m3u8` of 1.14, 0.98 and 1.07 s before, and 1.11, 1.01 and 0.96 s now, on a link without delay.

## Adapted scripts

- `guards/expired_init_url_is_served` made a node list an expired URL by means of a backlog, which no longer happens, so its setup fails. A copy uses a token of 5 s and waits for its expiry. With the same assertion it passes, and fails before this change.
- `guards/known_security_entries` passes unchanged, but its check of a deletion takes the redirect for a refusal. A copy that requests the shared URL passes too.
