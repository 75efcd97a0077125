# Replay playlists of long recordings

## Problem

`replay.m3u8` took 9 s after 5,100 reconnects, and failed after 12 days of media. 1,000 requests for 30 hours took 3.6 GB and disconnected the node's publishers.

| Cause | Change |
|---|---|
| The cache held 1,024 indexes, so a longer stream evicted its own. | It is limited in bytes. |
| 16 scans ran at once, whatever their size, and none while descriptors were listed. | Scans are weighted by size, and overlap with the listing. |
| Each request signed every URL and held its own text. | Text is cached in pages of 256 segments, aligned by media sequence number. A trim or a new segment changes only the first or last page. |
| A build joined all marks and segments in slices. | It iterates over the cached indexes. The limit rose from 2^19 to 2^21 marks. |
| Requests shared a build only at the same committed offset. | They share any build that started after they arrived. |

## Options not built

- Admission alone would bound the memory, but at 0.13 s of CPU per request it would refuse most of 1,000 requests.
- Streaming the text without a cache has the same CPU cost.
- One cached text per stream would be rebuilt for every new segment of a live stream.

## Measurements

`BenchmarkReplayPlaylist`, one run per version, with three nodes that had no cache, on a machine with a load of up to 60 on 32 cores. The changes were measured only together. The old version's run of 1,000 requests was stopped after two nodes.

| Recording | Request | Before | After |
|---|---|---|---|
| 5,100 sessions | First | 1.8, 2.1, 12.1 s | 0.6, 1.2, 1.2 s |
| | Second | 1.7, 2.3, 12.7 s | 55, 63, 94 ms |
| 30 days | First | Fails | 4.5, 6.0, 6.6 s |
| | Second | Fails | 192, 208, 252 ms |
| 30 hours | Second | 272, 340, 530 ms | 56, 63, 96 ms |
| | 1,000 at once | 22, 26 s | 0.5, 0.6, 0.7 s |
| | Their CPU time | 125, 140 s | 1.8, 1.9, 2.1 s |
| | Peak RSS | 3.3, 3.4 GB | 120, 132, 145 MB |
| | Nodes whose publisher reconnected | 2 of 2 | 0 of 3 |

The benchmark has one chunk per segment. Thirty real days are about 15,000 log segments, whose headers a node scans once. If that outlasts a request's 20 s, a retry continues from the cached indexes.
