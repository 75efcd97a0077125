# K203, K25: racing sessions got `unavailable`

**Found by** an independent tester (a model): about one `Hello` in a thousand, after 1.5 to 1.9 s. [K108](k108-distant-session-starves.md) had made it more frequent.

A session is told that it was replaced only once the refusing record is known to be chosen. Four things delayed that.

| Cause | Fix |
|---|---|
| A new session that a majority refused kept its precedence at a minority, which declined the seal that confirms the refusal. | Its precedence begins once it has a majority, and lasts 0.5 s. |
| The replicas of an abandoned proposal's segment reported it live for 1.4 s of the takeover's 1.5 s. | The owner reports that it has closed the writer. |
| Two near nodes changed the owner within the round trip of a distant one, whose reads then confirmed nothing. | A proposer reports its chosen record for 1.5 s, also after a fence. A second version proves the first chosen. |
| The confirming seal raced with the retry of the record's own proposer. | That proposer reports that it is retrying, and is asked until it knows the outcome. |

The second row was the first guess at what remained. It took the failing seeds of a simulated race from 49 to 12 of 300, and the third row to 0. The second
also caused the fourth: of 3,000 races with a site down, 24 took over 2 s, against 3 before and none with that fix.

**Tests.** `TestSessionWithoutAMajorityHasNoPrecedence`, `TestRefusalDoesNotAwaitTheLeaseOfAClosedWriter`, `TestRacingHelloGetsResumeOrSessionReplaced`, `TestRacingSessionsNeverGetNoQuorum`.

**Cost.** One more `Prepare`, which nothing waits for, when a session replaces a connected one. A record stays in memory for 1.5 s per takeover.
