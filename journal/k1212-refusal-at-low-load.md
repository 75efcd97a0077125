# K1212: a node with few streams refuses a session

**Open.** At load averages of 200 to 400 on 32 cores, end-to-end tests got `overloaded` from nodes with a few streams: `TestBadInputGetsItsErrorAndHarmsNothing`,
`TestDirectIngest` and `TestLoadedNodeRedirectsOnlyEncodersThatAcceptIt`. `TestRTMPMessagesAreNotBufferedBeyondTheBudget` (3 of 20 runs) and `TestStreamRoutesOverHTTP` (1 of 20)
probably failed for the same reason, but their logs do not show it. All pass at load averages up to about 140.

**Cause, from the code:** a node is late if its sessions fall behind and a timer has lagged by 60 ms. A session without acks falls behind by itself
until `InputTimeout`, so silent encoders and one late timer suffice. Admission does not ask whether a refusal could help.

**Options, not tried:** count no lateness before a session's first chunk; refuse nothing while the node carries less than it has already served. No test shows the bug on purpose.
