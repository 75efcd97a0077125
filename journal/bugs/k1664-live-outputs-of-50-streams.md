# K1664: live outputs were refused at about 50 streams

**Found by** a review of the limits (a model). A node is sized for 67 streams of 6 Mbps, but admitted 576 MiB of frames, at 11.5 MB for each with `live.m3u8`.

**Cause.** The budget was chosen for SRT and RTMP, and a window of `live.m3u8` also kept the stream's feed.

**Fix.** A window holds no feed, and the budget is 1 GiB, of which 768 MiB admit streams: 89 with `live.m3u8`, or 70 with SRT or RTMP too. With keyframes every 4 s,
a window has 12 s, and about 60 fit. A larger budget, with its garbage, would exceed the 2 GiB for which a node is sized.

**Tests.** `TestWindowOf6MbpsTakes9MB`, `TestBudgetAdmitsEveryOutputOf67Streams`.

**Cost.** Up to 256 MiB more.
