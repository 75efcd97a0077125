# K1611: a late reader lost AAC with a program config element

**Found by** a tester (a model). ffmpeg sent 5.1(side) over SRT, and readers that joined after 5 s had no audio.

**Cause.** ffmpeg writes the element only into its first frame.

**Fix.** Direct ingest and the agent's listener [repeat it in each PES packet](../codec-headers.md), which also repairs later HLS segments.

For a pipe, a file or a library, whose bytes are stored unchanged, a node's outputs find it with [the search for parameter sets](k1607-pictures-across-pes-packets.md).

**Still open** for such input in `baton read --format mp4` and `baton forward`, which have no such search and name the omitted track, and in the later segments of HLS.

**Tests.** `TestOutputsJoinAfterAProgramConfigElementThatWasSentOnce`, `TestOutputThatJoinsLateHasAACWithAProgramConfigElement`, `FuzzProgramConfigRepeater`, and `TestKnownIssueClientThatJoinsAPipeLateHasAACWithAProgramConfigElement`.
`TestEverySampleIsServedFrameForFrame` required the input's audio bytes from direct ingest. For this sample it now requires equal decoded audio, the stored bytes in HLS, and a late join.

**Cost.** 188 bytes for each audio PES packet of such a track.
