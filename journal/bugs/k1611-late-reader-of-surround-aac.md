# K1611: a late reader lost AAC with a program config element

**Found by** a tester (a model). ffmpeg sent 5.1(side) over SRT, and readers that joined after 5 s had no audio.

**Cause.** ffmpeg writes the element only into its first frame.

**Fix.** Direct ingest and the agent's listener [repeat it in each PES packet](../codec-headers.md), which also repairs later HLS segments.

**Still open** for a pipe, a file or a library, whose bytes are stored unchanged. An output would have to read the start of the session. RTMP, MP4 and `live.m3u8` name the omitted track.

**Tests.** `TestOutputThatJoinsLateHasAACWithAProgramConfigElement`, `FuzzProgramConfigRepeater`, and `TestKnownIssueOutputThatJoinsAPipeLateHasAACWithAProgramConfigElement`.
`TestEverySampleIsServedFrameForFrame` required the input's audio bytes from direct ingest. For this sample it now requires equal decoded audio, the stored bytes in HLS, and a late join.

**Cost.** 188 bytes for each audio PES packet of such a track.
