# K18: a backlog outlasted a general shortage

**Found by:** a review of the project (by a model).

**Symptom:** After all links between sites were nearly closed for 5 s, at 60% load, tens of megabytes stayed unacked for
minutes. CPU starvation and a pause of all nodes at high load had a like effect.

**Cause:** BBR ignores loss, so backlogged links kept their bottleneck overflowing: a trace showed 15 to 35% of the packets lost, and a tenth of the
bytes resent on other connections. Lost heartbeats caused takeovers, whose tail copies and repairs added to the backlog.
A silent bulk link queued another window each second, and late commits lowered a session's measured [bitrate](k19-bitrate-decay.md).
The CPU cases improved with the fixes of [K17](k17-redials-of-a-slow-owner.md).

**Fix:** After loss with a queue, all connections of a link share one window (transport/link_window.go). A silent bulk link takes one piece
at a time. A period with late commits is no measurement. Only the window was measured alone: 30 s after the cut, 21 to 57 MB were unacked against 38 to 144.

**Rejected,** in five runs each without a clear gain: one connection per link, fewer connections after loss, later resends, no moves of sessions, a higher
priority for backlogs, a larger share, and a smaller live window.

**Result:** see the [figures](../docs/benchmarks.md#recovery-from-overload). In five of twelve runs more than 1 s of each stream was left 30 s after the cut, and in one after 42 s.
Third copies precede a backlog, so the links are probably full meanwhile; that was not measured. Links without BBR get no window, and were not measured again.

**Tests:** `TestBackloggedLinksStopOverflowingTheirBottleneck`, `TestLateCommitsLowerNoBitrate`, `TestSilentBulkLinkTakesOneTransferAtATime`.
`TestKnownIssueBacklogOutlastsACutOfAllLinks` stays for the 30 s.

**Cost:** For 10 s after an overflow, a link yields to other traffic as a loss-based one does.
