# K403: a new session was told that it was replaced (fixed, except after a reconnect)

**Found by** an independent tester (a model). A session without `optimistic` got `session_replaced` before its first `Resume`, if the previous broadcast timed out or the
previous session reconnected after `Session`. An expiry, a trim or the stream's first key had the same effect.

**Cause.** L4 refused another session if the record's epoch exceeded its token's, and every takeover raises that epoch.

**Fix.** A conditional takeover records the epoch of the last other one, and a new session's token is compared with that. The takeover still leaves an epoch unused for the
condition of an end. Comparing the token's epoch after L4 has raised it lets a replaced session resume (`C-seal-deep:raiseFirstTokenEpoch`). While a node of an earlier release
runs, records lack the field, so that all nodes agree on a refusal.

**Tests.** `TestSealDoesNotReplaceANewSession`, `TestFirstKeyDoesNotEndANewSession`, `TestSealKeepsANewSessionRefused`, and the scenarios `C-seal` and `C-seal-deep` of the model.

**Cost.** Up to 11 bytes in a sealed record.

**Still open.** A reconnect of the previous session still refuses the token. No node can tell that `Hello` from one that was abandoned before the reconnect and waited in a paused server,
which must never displace a later attempt (C7). Only a further round trip to the encoder can, and starting again with `Hello {}` is that round trip. The protocol requires it, and our clients do it.
`TestKnownIssueReconnectOfThePreviousSessionRefusesANewOne` still shows that half.
