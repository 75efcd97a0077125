# K882: a slow direct SRT or RTMPS encoder was not corrected

**Found by** an independent tester (a model), as a regression of [K768](k768-direct-backlog-taken-for-drift.md). An SRT encoder that was 16% slow was 22 s behind after 130 s.

**Cause.** Those protocols did not show whether their link was idle, so a lag that grew by over 5% counted as a backlog.

**Fix.** Both show it. An RTMPS link is idle between messages, if no TLS record is partly read. An SRT link is idle while the packets' own timestamps show under 1 s
of added delay, and none waits in the node. Correcting every lag after 90 s was rejected, since a backlog can last longer.

**Tests.** `TestPartialRecordIsReportedUntilItsLastByte`, `TestTransitDelayShowsABacklogUntilItHasCleared`.

**Cost.** As for RTMP, no date moves forward while an RTMPS link is busy for over 80% of the time.
