# K1480: each RTMP or SRT reader had its own copies of the largest frame

**Found by** a tester (a model). About 1,000 RTMP readers of a 4K stream took a node above 2 GiB. So did 150, or 400 over SRT, after one frame of 7.5 MB.

**Cause.** The muxers built a whole frame in buffers that kept their capacity. A blocked reader also kept its frame alive after the feed had dropped it, and the whole feed after the end of a broadcast. No budget counted either.

**Fix.** `rtmp.chunkWriter` and `mpegts.Muxer.WritePayload` pass the shared frame through a buffer of a fixed size. A frame is charged until its last holder releases it, and above 64 MiB of dropped frames their holders are disconnected. 1,200 stalled readers now take 209 MiB.

**Tests.** `TestSenderCopiesNoFrameOfAnOddStream`, `TestMuxerCopiesNoFrameOfAnOddStream`, `TestSlowSubscribersAreChargedAndEvicted`.

**Cost.** RTMP needs two writes for each 64 KiB of a large frame, where it had one for the frame.
