# K1477: a recovered backlog entered a broadcast whose state was unknown

**Found by** a tester (a model). Through a node of 0.4, the backlog of a killed publisher replaced a live backup, refilled a deleted stream, or reopened a timed-out broadcast and delayed new input by 43 s.
A review found the same reopening with current nodes, if the link failed between the check and the `Resume`.

**Cause.** Such a node omits `latest`, and its zero value passed the check of [K1470](k1470-recovered-backlog-enters-another-broadcast.md). The age limit of 10 minutes that was to cover those nodes
counted from the last write, but a broadcast times out from its last contact. The check also ran only once.

**Fix.** A backlog is exported unless the node reports a session of the stream. Each attempt repeats the check until the first `Resume`. The age limit is deleted.

**Tests.** The cases `unknown` of `TestBacklogsEnterOnlyTheirOwnOpenBroadcast` and `TestBacklogThatCannotResumeIsExportedAndStopsNoStart`, where it replaces `old`;
`TestBroadcastCheckIsRepeatedAfterADisconnectBeforeResume`; `TestOldBacklogOfAnOpenBroadcastIsDelivered`.
`TestRandomCrashesStoreEveryByteOnce` now also checks which backlogs its last run exports, and that no directory remains.

**Cost.** Through a node of 0.4, the backlog of a killed run needs `baton publish STREAM < FILE`.

**A lost first `Resume`.** The repeated check then took a backlog's own new session for a takeover, and exported it. After its first request for a takeover, a backlog now keeps its token,
which a node refuses only if another session has followed (`TestBacklogWhoseFirstResumeIsLostIsDeliveredUnlessAnotherPublisherFollows`).
