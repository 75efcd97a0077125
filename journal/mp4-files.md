# MP4 files in bounded memory

## Problem

An editor needs a sample index, which is known only after the last frame and grows with the length: 277,000 samples per hour at 30 fps with AAC.

## Options

Only the last was built; the figures are computed.

| Layout | Reads | Drawback |
|---|---|---|
| Fragmented, with `mfra` | 1 | No duration or index at the start, and editors differ in their support. |
| Many `mdat` boxes, index last | 1 | A player reads every box header before the index: 675 requests per hour of 6 Mbps with boxes of 4 MB. |
| One `mdat`, index last | 1 | Its size is patched afterwards, which HTTP and a pipe cannot do. |
| Index first | 2 | The first byte waits for the first read. |

The second read also gives `Content-Length`, a status for every codec error, and `Range` requests. Committed bytes never change, so both reads
have the same frames.

mp4ff and mediacommon hold whole tables in memory. They encode the headers and sample entries here, and the tables are generated
from a temporary file of 23 bytes per sample. After the scan of one hour, the heap has grown by less than 512 KiB (`TestMemoryDoesNotGrowWithTheLength`).

Each sample is its own MP4 chunk, which costs 8 bytes and keeps the order of the stream without a buffer. No editor was available for a test; ffmpeg 5.1 and 9 and Chromium were.
