# K803: a sealed segment keeps the delay of its input (partly fixed)

**Found by** a developer (a model), as the rest of [K800](k800-corrections-were-irrevocable.md). A link to the agent with 75% of the bitrate left
a recording 10.7 s late. 39bfb1f dated it correctly, since it corrected no lag that grows.

**Cause.** No report showed a delay before the publisher, so it was corrected as a slow clock. A reconnect, roll or end then sealed that correction.

**Fix.** The agent samples its encoder's link, as a node does ([K882](k882-slow-direct-clock-was-not-corrected.md)). While that is saturated, it
lists no pause and reports `input_delayed`, and the node moves no date forward. Adding the delay to `backlog_ms` was rejected, since that describes the uplink.

**Tests.** `TestReportedInputDelayShiftsNoSealedDate`, `TestOnlyASaturatedLinkDelaysTheInput`. **Cost.** 21 wakeups per second in the agent.

**Still open.** A delay that no link shows, as before a pipe, arrives exactly like a slow clock until it catches up. A segment that is sealed by then stays late, as does any
answer before the catch-up. Revising it would have to change its descriptor and its archived copy, and delaying the roll would not help a reconnect. Neither was built.
`TestKnownIssueSealedSegmentKeepsTheDelayOfItsInput` shows it.
