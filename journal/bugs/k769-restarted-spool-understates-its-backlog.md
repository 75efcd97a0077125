# K769: a restarted agent understated its backlog

**Found by** an independent tester (a model). An agent restarted on a spool, and its uplink had 3% of the bitrate. All spooled video was dated 31 s late.

**Cause.** The recovered bytes counted as written at the restart, so the node took their earlier age for clock drift.

**Fix.** Their age is that of the first unacked chunk's file, plus the media time that follows the chunk in it. The file `times` was rejected, since its
last entry can be hours older than the backlog.

**Test.** `TestRestartedPublisherReportsTheAgeOfItsSpool`.

**Cost.** One read of up to 4 MiB at the start. `backlog_ms` keeps counting from that chunk until all recovered bytes are acked.
