# K540: sessions of released clients overlap in date (partly open)

**Found by** an independent tester (a model), as a cost of [K461](k461-late-anchor-spreads.md). A session starts with a burst of 1.8 s of media, and the next follows its end at once.
They overlapped by 1.5 to 1.7 s with the client of 42c205a, and with that of 39bfb1f if it was connected for under 1 s.

**Cause.** Those clients send no report, so the node took every lead for a late anchor, which must not delay the next session.

**Fix.** A live source that starts with a backlog continues in real time. A timeline that has arrived at over twice real time is therefore an upload, and delays
its successor. So does one whose `Hello` has write times. The tester's six combinations of client and input now overlap by 0 s.

**Tests.** `TestSessionStartsAfterTheDatesOfThePreviousOne`, again without a report, and `TestHelloWithWriteTimesDelaysTheNextSessionLikeAReport`.

**Cost.** A live session without reports that is shorter than its initial backlog delays its successor by up to 2 s.

**Still open.** A session without reports whose burst is followed by a longer time of live input. That is K461's input, whose successor must keep its true start.
Moving the first session back was rejected: it would change the documented start of every such session, whether or not another follows.
`TestKnownIssueSessionOverlapsAPredecessorWithoutReports` shows it.
