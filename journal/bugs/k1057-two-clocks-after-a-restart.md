# K1057: after a restart of the only two running sites, a node trusted its wrong clock

**Found by** an independent tester (a model). With one of three sites down, the other two restarted together, and one clock was 30 minutes behind.
That node accepted an expired admin token, and dated broadcasts 30 minutes early.

**Cause.** Two clocks that differ do not show which is wrong ([K151](k151-wrong-clock-at-start.md)), so each node used its own.

**Fix.** A node has no time until a peer gives it a confirmed one, or a clock of another site is close to its own. Until then it is not ready, and refuses
publishers, tokens and segment URLs with `no_quorum`, naming both clocks. The check precedes that of the expiry, because clients do not retry an expired token.

| Option | Result |
|---|---|
| Refuse only the tokens that have expired by the later clock | The first fix. Dates and segment URLs still followed the wrong clock, and a chunk's time is permanent. |
| Take the later clock | If that is the wrong one, both nodes misdate video. |
| Store an offset in the restart witness | It covers a restart, but not a reboot, at which clocks usually go wrong. |
| Require two clocks within 2 s | It stops ingest with clocks that meet the documented requirement of a minute. A periodic round therefore accepts a minute. The node keeps that time to itself, so that it cannot spread. |
| Refuse `baton status` on a node that has reached no other site | The operator could not ask it what it awaits. That request changes nothing, so the node's own clock checks its token. |

**A mistake in the fix.** A node that had accepted its own clock followed every later jump of it: after a jump of 2 h, it stored chunks dated 2 h ahead.
Its reference came from `time.Now`, and `Time.Sub` of two such values uses their monotonic readings, so the jump was invisible. The simulator's times have
no such reading, so only real processes showed it. `WallTime` now strips the reading.

**Tests.** `TestWallTimeHasNoMonotonicReading`, `TestTwoClocksThatDifferGiveNoTimeUntilOneIsSetOrAThirdReturns`, `TestTwoCorrectClocksGiveATimeAfterARestartOfBoth`, `TestClockOfTheSameSiteConfirmsNoTime`,
`TestCredentialsAreRefusedWithoutAConfirmedTime`.

**Cost.** That triple fault stops both nodes until a clock is set or the third site returns. With correct clocks, a start needs one round trip after the first heartbeat.
