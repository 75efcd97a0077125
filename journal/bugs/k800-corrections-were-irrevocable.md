# K800: a delay that was taken for drift stayed in the dates

**Found by** an independent tester (a model): a slow link between an encoder and its agent dated video 11 s late. A new property test
then failed in 16 of 60 runs, although K81, K765, K768 and K769 were fixed.

**Cause.** The node takes every lag that is not reported as a backlog for a slow clock. Each of those fixes reported one more kind of backlog, but no
publisher sees a delay before its own input. Such a delay shows only when it is made up, and by then the correction was final.

**Fix (T4).** No chunk arrives before it is recorded, so a lead after a forward correction disproves that correction. The owner moves its latest corrections
back by the lead, whichever rule made them.

| Option | Result |
|---|---|
| Allow a clock only 5% of drift | Gives up K36's slow encoder, and still misjudges a steady delay. Not built. |
| Revoke at every lead | A fast clock removes the correction of a real sleep. It is a mutant. |
| Measure the lead's growth from the last window without one | Each stall restarts that, so a fast clock passed: 11 of 1,600 runs failed. |
| Measure it from the last correction | Chosen. |

The property test found two more errors in the same rule. A reported backlog did not age, so a chunk that took 3 s to send shifted dates by 2 s.
And a correction for drift could use up the chunk at which a sleep had ended, which left 20 s of video 27 s early.

**Tests.** `TestDatesSurviveRandomFaults` runs the client's timeline, reports and spool against simulated nodes (`-date-seeds`). Also `TestCatchUpRevokesTheCorrectionsOfADelay`,
`TestChunksThatTakeSecondsToSendShiftNoDate` and `TestSleepThatFollowsAnUncorrectedDriftIsCorrectedFromItsEnd`.

**Cost.** Listed dates can move back by the whole delay, so a player that follows dates may skip segments ([K880](k880-catch-up-skips-a-segment.md)). 9 of 2,000 runs exceed the test's
tolerance, by up to 0.5 s. All have a clock that is 2% fast: a catch-up after a real sleep also takes that drift from the sleep's correction, up to 6 s. [K881](k881-steps-back-hid-a-catch-up.md) fixes that.

**Remaining.** [K803](k803-sealed-segment-keeps-a-delay.md).
