# K53: exceptions in the promise checker

**Found by** a reviewer (a model) who read 0305652, 3a9cbc4 and c669881.

| Exception | Now |
|---|---|
| No read limit for an ack within 1 s of its owner's fault | Removed. |
| No resume limit while sessions race | Removed. A later attempt of the same session ends the wait, but excuses none of it. |
| Any quick refusal but `no_quorum` passed | Every retryable one fails, except `overloaded` from a node that is not yet upgraded, which 42c205a sent during a site outage. |
| No clip of a session whose first connection was short | Removed. The bound follows today's rule, by which a session starts after the dates of the previous one. 39bfb1f fails 3 of 356 clips, and d431f0b none of 604. |
| Refusals of a node that is not yet upgraded need not be final | Kept: 42c205a has that bug, and cannot be changed. |

`TestRulesHaveNoUndocumentedException` alters a correct history for each removed exception. The checker also accepts `incomplete` where
http-api.md does, and expects an end to stop an empty session, whose epoch is above that of the request.

**Mutants.** "G2 end the session" survived, because the record now refuses a revoked key without that clause. "G2 fence the
publisher" replaces it. A seed does not fix the timing, so each mutant gets up to four; in four runs of all six, at load averages
up to 120, the first always sufficed. CI runs them, which costs 4 to 9 minutes.

**Results.** The short run of CI passed 35 of 35 times. Thirteen longer runs, with the time limits, violated no rule. Two of three
upgrades from 42c205a showed K261, in which a follower gets `bad_offset`.

**Still not checked.** CI's run has no time limits, since the stall detection is approximate and K45 or K47 can exceed them. The record has
no `Hello` without a resume token, and does not say which side closed a connection.
