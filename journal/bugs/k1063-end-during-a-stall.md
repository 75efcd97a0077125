# K1063: `baton end` discarded a closed encoder's input while its commits were stalled

**Found by** an independent tester (a model). With peer links of 1.2 Mbit/s the owner kept losing its lease, and an end exited with 0 and kept 89 of
450 frames, in 2 of 7 runs. The node had received all of them.

**Cause.** K8's refusal needed progress within the end's own 20 s. The end's probe also made a detached session give up at its next failed attempt,
which is meant for a takeover, whose encoder loses live video meanwhile.

**Fix.** An end is refused while the session has all its input, and has read or committed some within 130 s. Its probe no longer makes the session
give up, and a detached session's 120 s count from its last commit. A takeover is unchanged.

**Test.** `TestEndIsRefusedWhileANodeWithoutAQuorumHasDirectInput`, `TestOnlyAnEndWaitsThroughAStallOfAClosedEncodersInput` and
`TestDetachedSessionRestartsItsTimeoutAtEachCommit`, which led to [K1125](k1125-commits-during-a-resend.md). The tester's script kept every frame in 19 of 20 runs without that restart, and in 13 of 14 with it.

**Cost.** An end can be refused for 130 s after the last progress. **Limit.** Input without any commit for 120 s is still given up, and logged, and an end then succeeds. That happened in
the failed run: the owner reported `no_quorum` throughout. Why those links did not recover is not known.

**Later.** [K8](k08-fenced-direct-input.md#no-timer-discards) removed both deadlines and their tests. `TestEndAfterATimeoutKeepsTheInputOfAClosedEncoder` has the case that failed.
