# K1300: an MP4 file ended with part of a picture

**Found by** the promise check, as `output_matches_input`: 18 of 160 downloads ended with the first 63,589 bytes of a larger keyframe, with status 200.

**Cause.** `baton publish` writes a chunk for each read of its pipe, so a picture above 64 KB spans several. A range is whole chunks, and the
demultiplexer took the end of the range for the end of the picture. A live stream's thumbnail could be half a keyframe for the same reason.

**Options.** A video PES packet has no length. It shows its end by the stuffing of its last packet, which one picture in 184 lacks.

| Option | Result |
|---|---|
| Omit a last picture without stuffing, as at a new session | One file in 184 lacks a whole picture, also that of an ended broadcast |
| Hold a picture in the publisher until it is whole | Adds a frame of delay, and leaves stored streams and other clients as they are |
| **Read the next chunk, only for such a picture** | Exact, at the cost of one more read. At the end of a live stream the picture is omitted. |

A picture that its publisher never finished looks like a whole one without stuffing, and at first it stayed if the stream ended there. Now every output
omits the last picture of a session unless something shows its end: stuffing, the PES length, or a later PES packet of another track from a muxer that
does not interleave them. Baton's own muxers in Go and TypeScript lengthen the PES header by one byte where a picture would fill its last packet.

**Cost.** From another muxer, 1 in 184 sessions whose last packet is video loses its last picture. No byte distinguishes it from a truncated one.

**Tests.** `TestPictureThatContinuesAfterTheRangeIsOmitted`, `TestFileOmitsAPictureThatItsPublisherNeverFinished`, `TestLastPictureOfASessionIsKeptIfAudioShowsItsEnd`,
`TestPictureOfAnySizeShowsItsEnd`, `e2e.TestMP4OmitsAPictureThatItsRangeCuts`. The promise check no longer accepts a truncated picture in a file.
