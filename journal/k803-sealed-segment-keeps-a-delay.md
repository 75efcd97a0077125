# K803: a sealed segment keeps the delay of its input (open)

**Found by** a developer (a model), as the rest of [K800](k800-corrections-were-irrevocable.md).

**Trigger.** Input is delayed where no report shows it: by a slow link to the agent, or a steady backlog of a direct SRT or RTMPS encoder. A reconnect or a roll
seals the segment before the input catches up. That segment stays late by the delay, as does any answer before the catch-up. After a reconnect, later dates return in steps.

**Why it is open.** Until the catch-up, such input arrives exactly like that of a slow clock, which must be corrected within seconds. Revising a sealed segment would
have to change its descriptor and its archived copy. Delaying the roll would break the limits of a segment, and not help a reconnect. Neither was built.

**Test.** `TestKnownIssueSealedSegmentKeepsTheDelayOfItsInput`.
