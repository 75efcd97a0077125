# K29: one stream key could fill a node

**Found by** an independent tester (a model). Idle `Watch` connections of one key filled a node, so that even the key's reset
got 503. The joins of one session held 95 MiB. Writes to a publisher that did not read had no deadline.

**Cause.** Nothing counted a stream's sockets before `Hello`. Each join had the whole buffer allowance. The WebSocket library
wrote through the hijacked buffer, which bypassed the connection that sets the deadlines.

**Fix.** A stream has 128 sockets per node. Beyond that, the oldest socket of the oldest key is closed: refusing the newest
would let a reset key lock out the current one. Joins share the allowance, except for the chunk that is next in order, which
must not wait for later ones. The buffer writes through the deadline.

**Test.** `TestSocketLimitEvictsTheOldestSocketOfTheOldestKey`, `TestStandbyConnectionsCannotFillANode`,
`TestSocketsOfAnAttemptShareItsBufferAllowance` and `TestWriteToAnEncoderThatDoesNotReadTimesOut`. **Cost:** none within the
limits.
