# K18: a backlog outlasts a general shortage (open)

**Found by:** a review of the project (by a model).

**Symptom:** After all links between sites are nearly closed for 5 s, at 60% load, tens of megabytes stay unacked for
minutes. CPU starvation and a pause of all nodes at 90% load have a like effect.

**One cause is fixed:** the sessions' bitrates [decayed](k19-bitrate-decay.md) during the cut. In the simulator, with
links 88% full, the worst backlog 90 s later fell from a mean of 9.2 s to 1.3 s over ten seeds.

**On packets it remains,** and no gain could be shown: 40 s after the cut, 3 to 76 MB were unacked in five runs, against
28 to 62 in four without that fix. Switching off segment moves, session moves, the stripes' growth or resends, the closing of
stalled sessions, or the bitrate's measurement did not remove it, in one to three runs each. The host was busy, and equal
binaries differed as much as the variants. Each cut closes all sessions with `no_quorum`, and the simulator has neither
their reconnects nor TCP's recovery from loss.

The CPU cases were not rerun. [Fewer redials](k17-redials-of-a-slow-owner.md) should help them.

**Tests:** `TestBacklogShrinksAfterACutOfAllLinks`, `TestKnownIssueBacklogOutlastsACutOfAllLinks`.
