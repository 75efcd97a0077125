# K1212: a node with few streams refuses a session

At load averages of 200 to 400 on 32 cores, end-to-end tests got `overloaded` from nodes with a few streams: `TestBadInputGetsItsErrorAndHarmsNothing`,
`TestDirectIngest` and `TestLoadedNodeRedirectsOnlyEncodersThatAcceptIt`. `TestRTMPMessagesAreNotBufferedBeyondTheBudget` (3 of 20 runs) and `TestStreamRoutesOverHTTP` (1 of 20)
probably failed for the same reason, but their logs do not show it. All pass at load averages up to about 140.

**Cause:** a node is late if its sessions fall behind and a timer has lagged by 60 ms. A session without acks falls behind by itself
until `InputTimeout`, so silent encoders and one late timer suffice. Admission does not ask whether a refusal could help.

**Fix.** A session without an ack or a known bitrate is late only by the age of its uncommitted chunks. That alone is not enough, since a starved host also makes
commits late, so a node with at most 8 sessions or 48 Mbps now refuses and closes none.

| Rejected | Why |
|---|---|
| Refuse nothing below the load that the node has already served | A node that has just started has served nothing. |
| A minimum of 48 Mbps alone | The test still lost one of five sessions of 6 Mbps, probably because an early estimate of a bitrate can be twice too high. |

**Cost:** a server that cannot carry 8 streams no longer protects the earlier ones.

**Tests:** `TestStarvedNodeWithFewStreamsRefusesNoSession` and `TestSessionIsNotLateBeforeItsFirstChunk`.
